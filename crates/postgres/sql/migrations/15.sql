-- As in records.sql, but a first byte of 1 is followed by a deadline, in eight bytes, and then the
-- JSON. After any other below 9, there is no one value.
create or replace view leaseflow.lagging_values as
select
    case when position('\x00'::bytea in key) = 0 then convert_from(substr(key, 2), 'UTF8')
        else encode(substr(key, 2), 'escape') end as key,
    case when body >= '\x09' then
        replace(replace(replace(convert_from(body, 'UTF8'),
            '\\', chr(1)), '\u0000', '\ufffd'), chr(1), '\\')::json
    end as value,
    key as stored_key
from leaseflow.records,
    lateral (select substr(value, 1, 1) = '\x01') tag (expires),
    lateral (select case when expires then substr(value, 10) else value end) untagged (body)
where key >= 'u' and key < 'v' and value is not null
    and not (expires and substr(value, 2, 8) <= int8send((extract(epoch from now()) * 1000)::bigint));

-- 1 while the shard's one load is under way, and 2 once it has ended. No record is removed meanwhile.
-- This table is locked before the next, as it is by claims and write-backs.
alter table leaseflow.succession add column if not exists load_stage smallint not null default 0;

-- The latest commit time of any record that was removed. A version from 2^41 on is such a time.
alter table leaseflow.token_floor add column if not exists latest_time bigint not null default 0;

create or replace function leaseflow.remove(keys bytea[], highest_token bigint) returns void
language plpgsql strict as $$
declare
    latest bigint;
begin
    if (select load_stage = 1 from leaseflow.succession) then
        return;
    end if;
    with removed as (delete from leaseflow.records where key = any (keys) returning version)
    select coalesce(max(version), 0) into latest from removed where version >= 1::bigint << 41;
    update leaseflow.token_floor
    set token = greatest(token, highest_token), latest_time = greatest(latest_time, latest)
    where token < highest_token or latest_time < latest;
end $$;

-- As in claims.sql, but whoever finds a key missing comes after its deletion, though the row has gone.
create or replace procedure leaseflow.claim(
    taker bigint, wanted bytea[], known leaseflow.records[], out result leaseflow.records[]
) language plpgsql as $$
declare
    latest bigint;
begin
    call leaseflow.write_back(known);
    perform leaseflow.check_copy();
    if taker <= (select retired_through from leaseflow.succession)
        or exists (select from leaseflow.retired where tenure = taker)
    then
        result := array(select row(r.*) from leaseflow.standing_records r where key = any (wanted));
    else
        result := leaseflow.take(taker, wanted);
        select latest_time into latest from leaseflow.token_floor;
        if latest > 0 then
            result := array(
                select row(
                    token,
                    case when value is null and holder = taker then greatest(version, latest) else version end,
                    holder, key, value, sharers, past_cut, past_value
                )::leaseflow.records
                from unnest(result)
            );
        end if;
    end if;
    commit;
end $$;

-- As in records.sql, but during a load an after-image makes its record.
create or replace procedure leaseflow.write_back(facts leaseflow.records[]) language plpgsql as $$
declare
    slice_facts constant integer := 256;
    sealed_by text;
    is_in_succession boolean;
    is_loading boolean;
    vacant bytea[];
    vacant_token bigint;
begin
    for place in 1 .. cardinality(facts) by slice_facts loop
        perform leaseflow.check_copy();
        select incarnation, retired_through < sealed_through, load_stage = 1
        into sealed_by, is_in_succession, is_loading
        from leaseflow.succession;
        -- If only another shard was restored, an earlier incarnation's worker may not know yet.
        if current_setting('leaseflow.incarnation', true) <> sealed_by then
            raise 'the store is another incarnation';
        end if;
        if is_loading then
            insert into leaseflow.records as stored select * from unnest(facts[place :])
            where token > (select token from leaseflow.token_floor)
            on conflict (key) do update
            set token = excluded.token, version = excluded.version, holder = excluded.holder,
                value = excluded.value, sharers = excluded.sharers,
                past_cut = excluded.past_cut, past_value = excluded.past_value
            where (stored.token, stored.version) < (excluded.token, excluded.version);
            commit;
            return;
        end if;
        -- A key with no record and a token above the floor was not removed: this shard has gone back to
        -- before its claim. Nothing is removed meanwhile, or the floor could pass another such key.
        if is_in_succession then
            insert into leaseflow.records
            select * from unnest(facts[place : place + slice_facts - 1]) fact
            where token > (select token from leaseflow.token_floor)
                and not exists (select from leaseflow.records where key = fact.key)
            order by key on conflict do nothing;
        end if;
        -- Planned afresh each time: a plan kept from when the table was empty would read it all.
        execute $update$
            with written as (
                update leaseflow.records stored
                set token = fact.token, version = fact.version, holder = fact.holder,
                    value = fact.value, sharers = fact.sharers,
                    past_cut = fact.past_cut, past_value = fact.past_value
                from unnest($1) fact
                where stored.key = fact.key
                    and (stored.token, stored.version) < (fact.token, fact.version)
                returning fact.key, fact.token,
                    num_nonnulls(fact.value, fact.holder, fact.sharers, fact.past_cut) = 0 as is_vacant
            )
            select array_agg(key), max(token) from written where is_vacant
        $update$ into vacant, vacant_token using facts[place : place + slice_facts - 1];
        if not is_in_succession then
            perform leaseflow.remove(vacant, vacant_token);
        end if;
        commit;
    end loop;
end $$;
