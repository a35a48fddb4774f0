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

-- The latest commit time of any record that was removed. A version from 2^41 on is such a time.
alter table leaseflow.token_floor add column if not exists latest_time bigint not null default 0;

create or replace function leaseflow.remove(keys bytea[], highest_token bigint) returns void
language plpgsql strict as $$
declare
    latest bigint;
begin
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
