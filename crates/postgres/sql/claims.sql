-- Claims, and the account of them by which a journal's premises are judged.
--
-- A tenure's claims share one advisory lock, and closing it takes that lock alone. So once
-- it is closed its account never changes, and every audit gives the same answer.

-- Tenures whose claims take nothing any more. Every retired one is here.
create table leaseflow.closed (tenure bigint primary key);

-- What one call gave its taker. Claims that were made together share a row, which lasts
-- until a later one vouches for them all. So a closed tenure leaves its last few for ever.
create table leaseflow.takings (
    tenure bigint not null,
    last_claim bigint not null,
    vouched bigint not null,
    claims bigint[] not null,
    tokens bigint[] compression lz4,
    versions bigint[] compression lz4,
    keys bytea[] compression lz4
) with (
    autovacuum_vacuum_cost_delay = 0,
    toast.autovacuum_vacuum_cost_delay = 0,
    vacuum_truncate = false,
    toast.vacuum_truncate = false
);
create index on leaseflow.takings (tenure, last_claim);
alter table leaseflow.takings alter keys set storage main;

create type leaseflow.premise as (claim bigint, key bytea, token bigint, version bigint);

-- The upper half sets it apart from other programs' locks.
create function leaseflow.lock_of(tenure bigint) returns bigint language sql immutable
as $$ select x'1ea5ef10'::bigint << 32 | tenure $$;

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
        insert into leaseflow.records as stored (token, version, holder, key, is_fact)
        select floor_before + 1, 0, taker, unnest(keys), false
        on conflict (key) do update set holder = taker, token = stored.token + 1, is_fact = false
        where stored.holder is null or exists (select from leaseflow.retired where tenure = stored.holder)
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

-- Makes the claims that are numbered `numbers`, in rising order, as one. Leaves out keys
-- that have no record. Names the taker as a holder only if that meets a premise.
create procedure leaseflow.claim(
    taker bigint, numbers bigint[], now_vouched bigint, wanted bytea[], known leaseflow.records[],
    out result leaseflow.records[]
) language plpgsql as $$
declare
    last_number bigint := numbers[cardinality(numbers)];
begin
    call leaseflow.write_back(known);
    perform pg_advisory_xact_lock_shared(leaseflow.lock_of(taker));
    if exists (select from leaseflow.closed where tenure = taker) then
        result := array(
            select row(token, version, nullif(holder, taker), key, value,
                sharers, past_cut, past_value, is_fact)
            from leaseflow.standing_records where key = any (wanted)
        );
    else
        result := leaseflow.take(taker, wanted);
        -- The lower bound spares it a walk over the rows that are waiting for vacuum.
        delete from leaseflow.takings
        where tenure = taker and last_claim <= now_vouched and last_claim > (
            select vouched from leaseflow.takings
            where tenure = taker order by last_claim desc limit 1
        );
        insert into leaseflow.takings
        select taker, last_number, now_vouched, numbers,
            array_agg(token), array_agg(version), array_agg(key)
        from unnest(result) where holder = taker
        having last_number > now_vouched;
    end if;
    commit;
end $$;

-- Waits for the tenure's claims that are under way.
create procedure leaseflow.close(ended bigint) language plpgsql as $$
begin
    perform pg_advisory_xact_lock(leaseflow.lock_of(ended));
    insert into leaseflow.closed values (ended) on conflict do nothing;
    commit;
end $$;

-- The tenure must be closed.
create procedure leaseflow.retire(ended bigint) language plpgsql as $$
begin
    insert into leaseflow.retired values (ended) on conflict do nothing;
    commit;
end $$;

create function leaseflow.unmet(taker bigint, premises leaseflow.premise[])
returns setof leaseflow.premise language sql stable as $$
    select * from unnest(premises)
    where claim > (select coalesce(max(vouched), 0) from leaseflow.takings where tenure = taker)
    except
    select claim, taken.*
    from leaseflow.takings, unnest(claims) claim, unnest(keys, tokens, versions) taken
    where tenure = taker
    order by 1, 2, 3, 4
$$;
