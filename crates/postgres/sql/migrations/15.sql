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
