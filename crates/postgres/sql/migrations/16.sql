-- As in 15.sql, but a value may be sheltered: before its deadline it then has another date, in the
-- same form, which only the store goes by.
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
    lateral (select case when substr(value, 10, 1) = '\x01' then 11 else 2 end) deadline (place),
    lateral (select case when expires then substr(value, place + 8) else value end) untagged (body)
where key >= 'u' and key < 'v' and value is not null
    and not (expires and substr(value, place, 8) <= int8send((extract(epoch from now()) * 1000)::bigint));
