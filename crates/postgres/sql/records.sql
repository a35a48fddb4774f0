-- Records: writing them back, removing them and reading them.
--
-- Batches cannot deadlock. Each transaction locks records in one pass, in the order
-- of their keys, in which callers must give them, and the token floor after them all.

-- A claim makes a small row that a write-back soon enlarges. The spare room lets
-- most of those updates stay on their page, and leave the index alone.
create table leaseflow.records (
    token bigint not null,
    version bigint not null,
    holder bigint,
    key bytea primary key,
    value bytea,
    sharers bigint[],
    past_cut bigint,
    past_value bytea
) with (fillfactor = 50, vacuum_truncate = false);
-- The sentinel. Every real key begins with its space.
insert into leaseflow.records (token, version, key) values (0, 0, '');

create table leaseflow.retired (tenure bigint primary key);
insert into leaseflow.retired values (-1); -- The sentinel.

-- One row: the highest token of any record that was removed.
create table leaseflow.token_floor (token bigint not null);
alter table leaseflow.token_floor replica identity full;
insert into leaseflow.token_floor values (0);

-- The records as a read gives them: a holder that is retired shows as none.
create view leaseflow.standing_records as
select token, version,
    case when holder > (select retired_through from leaseflow.succession) then
        nullif(holder, (select tenure from leaseflow.retired where tenure = holder))
    end as holder,
    key, value, sharers, past_cut, past_value
from leaseflow.records;

-- The caller must have locked these records already.
create function leaseflow.remove(keys bytea[], highest_token bigint) returns void
language plpgsql strict as $$
begin
    delete from leaseflow.records where key = any (keys);
    update leaseflow.token_floor set token = highest_token where token < highest_token;
end $$;

-- Commits a slice at a time, so that no claim waits long for one of its rows.
create procedure leaseflow.write_back(facts leaseflow.records[]) language plpgsql as $$
declare
    slice_facts constant integer := 256;
    sealed_by text;
    is_in_succession boolean;
    vacant bytea[];
    vacant_token bigint;
begin
    for place in 1 .. cardinality(facts) by slice_facts loop
        perform leaseflow.check_copy();
        select incarnation, retired_through < sealed_through into sealed_by, is_in_succession
        from leaseflow.succession;
        -- If only another shard was restored, an earlier incarnation's worker may not know yet.
        if current_setting('leaseflow.incarnation', true) <> sealed_by then
            raise 'the store is another incarnation';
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

-- Looks at a page of ids, and gives its last key. An id's value starts with its date.
create procedure leaseflow.forget_ids(
    first bytea, beyond bytea, before bytea, out last_key bytea
) language plpgsql as $$
declare
    expired bytea[];
    expired_token bigint;
begin
    perform leaseflow.check_copy();
    update leaseflow.succession set ids_forgotten_before = before where ids_forgotten_before < before;
    commit;
    perform leaseflow.check_copy();
    select key into last_key from (
        select key from leaseflow.records where key >= first and key < beyond order by key limit 2048
    ) page order by key desc limit 1;
    select array_agg(key), max(token) into expired, expired_token from (
        select key, token from leaseflow.records
        where key between first and last_key
            and length(value) >= length(before) and substr(value, 1, length(before)) < before
            and not exists (
                select from unnest(sharers || holder) named (tenure)
                where named.tenure > (select retired_through from leaseflow.succession)
                    and not exists (select from leaseflow.retired where tenure = named.tenure)
            )
        order by key for update
    ) idle;
    perform leaseflow.remove(expired, expired_token);
    commit;
end $$;

-- Includes records without values, so that a long run of them cannot make a page slow.
create function leaseflow.scan(first bytea, beyond bytea, page_bytes bigint)
returns setof leaseflow.records language sql stable as $$
    select token, version, holder, key, value, sharers, past_cut, past_value
    from (
        select stored.*, sum(bytes) over (order by key) - bytes as bytes_before
        from leaseflow.standing_records stored,
            lateral (select coalesce(length(value), 0) + coalesce(length(past_value), 0)) size (bytes)
        where key >= first and key < beyond
        order by key limit 4096
    ) page
    where bytes_before < page_bytes
    order by key
$$;

create view leaseflow.lagging_values as
select
    -- Text cannot hold a zero byte.
    case when position('\x00'::bytea in key) = 0 then convert_from(substr(key, 2), 'UTF8')
        else encode(substr(key, 2), 'escape') end as key,
    -- A counter that is split among workers is marked by a zero byte, and has no one value.
    -- JSON's operators fail on a value with a zero character anywhere, so that becomes U+FFFD.
    -- Meanwhile chr(1), which JSON never has, stands in for each escaped backslash.
    case when substr(value, 1, 1) <> '\x00' then
        replace(replace(replace(convert_from(value, 'UTF8'),
            '\\', chr(1)), '\u0000', '\ufffd'), chr(1), '\\')::json
    end as value,
    key as stored_key
from leaseflow.records
where key >= 'u' and key < 'v' and value is not null;

comment on view leaseflow.lagging_values is
    'Keys and their values. It lags behind commits, and is not transactional: it may show '
    'some of a workflow''s writes without the others. Filter on stored_key, which is the '
    'letter u and then the key, to use the index.';
