-- Claims: taking the leases of keys that are free.
--
-- A claim that races its taker's retirement may still take a key. That does no harm, since
-- a record that names a retired holder counts as free.

-- Gives the records in any order, taken or not.
create function leaseflow.take(taker bigint, keys bytea[]) returns leaseflow.records[]
language plpgsql as $$
declare
    result leaseflow.records[];
    floor_before bigint;
    floor_after bigint;
begin
    select token into floor_before from leaseflow.token_floor;
    with taken as (
        insert into leaseflow.records as stored (token, version, holder, key)
        select floor_before + 1, 0, taker, unnest(keys)
        on conflict (key) do update set holder = taker, token = stored.token + 1
        where stored.holder is null
            or stored.holder <= (select retired_through from leaseflow.succession)
            or exists (select from leaseflow.retired where tenure = stored.holder)
        returning stored
    )
    select array(select stored from taken) into result;

    -- One of these keys may have been removed since the floor was read. Now that they
    -- are all locked, any such removal has committed, and the floor accounts for it.
    select token into floor_after from leaseflow.token_floor;
    if floor_after > floor_before then
        update leaseflow.records set token = floor_after + 1
        where key = any (array(
            select key from unnest(result) where token = floor_before + 1 and version = 0
        ));
        result := '{}';
    end if;

    if cardinality(result) < cardinality(keys) then
        keys := array(select unnest(keys) except select key from unnest(result));
        result := result || array(select r from leaseflow.records r where key = any (keys));
    end if;
    return result;
end $$;

-- Leaves out keys that have no record.
create procedure leaseflow.claim(
    taker bigint, wanted bytea[], known leaseflow.records[], out result leaseflow.records[]
) language plpgsql as $$
begin
    call leaseflow.write_back(known);
    perform leaseflow.check_copy();
    if taker <= (select retired_through from leaseflow.succession)
        or exists (select from leaseflow.retired where tenure = taker)
    then
        result := array(select row(r.*) from leaseflow.standing_records r where key = any (wanted));
    else
        result := leaseflow.take(taker, wanted);
    end if;
    commit;
end $$;

create procedure leaseflow.retire(ended bigint) language plpgsql as $$
begin
    perform leaseflow.check_copy();
    insert into leaseflow.retired values (ended) on conflict do nothing;
    commit;
end $$;

create procedure leaseflow.retire_through(through bigint, out last_tenure bigint, out forgotten bytea)
language plpgsql as $$
begin
    perform leaseflow.check_copy();
    update leaseflow.succession set retired_through = through where retired_through < through;
    select greatest(retired_through, (select max(tenure) from leaseflow.retired)), ids_forgotten_before
    into last_tenure, forgotten from leaseflow.succession;
    commit;
end $$;
