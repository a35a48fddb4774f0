-- Which shard of which cluster this database is.
--
-- Every procedure in these files that takes a lock ends with COMMIT. So its locks
-- are gone before its reply is sent, and none ever waits on a worker.
--
-- A table with no primary key has a replica identity, or a publication that took it in would stop its updates.
--
-- A table that could be empty has a *sentinel*: a row that stands for nothing, and is never deleted.
-- A restore loads a table in one transaction, so one that lacks it has not been loaded.

create schema leaseflow;

-- A dump made with `--inserts` is loaded a row at a time, and nothing would show that one had failed. So
-- `shard` takes its row from an INSERT only in the very transaction that loaded `code`, the first table.
create function leaseflow.check_load() returns boolean language plpgsql as $$
begin
    if current_query() ~* 'insert' then
        perform from leaseflow.code where key = 0 and xmin = pg_current_xact_id_if_assigned()::xid;
        if not found then
            raise 'a restore row by row could leave rows out; run it again with --single-transaction';
        end if;
    end if;
    return true;
end $$;

-- One row. Every later version must keep these columns, so that any worker can
-- tell that the tables are not for it.
create table leaseflow.shard (
    schema_version integer not null,
    cluster_id bigint not null,
    shard_index integer not null,
    shard_count integer not null,
    constraint is_loaded_whole check (leaseflow.check_load())
);
alter table leaseflow.shard replica identity full;

-- One row. Every tenure up to these is of an earlier incarnation, and is sealed or retired
-- though it may have no row that says so. The incarnation is the last to have begun sealing, and
-- the life is the one that this shard was in when they were sealed.
create table leaseflow.succession (
    sealed_through bigint not null,
    retired_through bigint not null,
    incarnation text,
    life text,
    ids_forgotten_before bytea not null
);
alter table leaseflow.succession replica identity full;
insert into leaseflow.succession values (0, 0, null, null, '');

-- Names this copy of the tables, since a restore makes the row again.
create view leaseflow.this_copy as select concat_ws(' ', tableoid, xmin) as name from leaseflow.shard;

-- Every transaction that writes begins with this. A connection outlasts a restore, and its worker
-- might otherwise trim a journal that the restored records have not had, before it found out.
create function leaseflow.check_copy() returns void language plpgsql stable as $$
begin
    if current_setting('leaseflow.copy', true) <> coalesce((select name from leaseflow.this_copy), '') then
        raise 'the tables have been restored';
    end if;
end $$;

-- One row: the last incarnation whose worker had an answer from all its shards, and when.
create table leaseflow.heartbeat (incarnation text, life text, beat_at timestamptz) with (fillfactor = 10);
alter table leaseflow.heartbeat replica identity full;
insert into leaseflow.heartbeat values (null, null, null);

create procedure leaseflow.beat() language plpgsql as $$
begin
    perform leaseflow.check_copy();
    update leaseflow.heartbeat set beat_at = now(),
        incarnation = current_setting('leaseflow.incarnation'), life = current_setting('leaseflow.life');
    commit;
end $$;

-- The sets of shards that workers have joined with. Each array has an element for each shard.
-- `retired_through` is this shard's, as the worker found it.
create table leaseflow.topologies (
    generation bigint not null,
    incarnation text not null,
    retired_through bigint not null,
    lives text[] not null,
    systems text[] not null,
    primaries text[] not null,
    backends text[] not null,
    addresses text[] not null
);
alter table leaseflow.topologies replica identity full;
insert into leaseflow.topologies values (-1, '', 0, '{}', '{}', '{}', '{}', '{}'); -- The sentinel.

-- A generation is of one incarnation, so of two workers that read the same rows, only one gets past here.
create procedure leaseflow.join_with(
    own_generation bigint, found_retired bigint,
    own_lives text[], own_systems text[], own_primaries text[], own_backends text[], own_addresses text[]
) language plpgsql as $$
declare
    own constant text := current_setting('leaseflow.incarnation');
    generations_kept constant bigint := 1000;
begin
    perform leaseflow.check_copy();
    perform from leaseflow.succession for update;
    if exists (select from leaseflow.topologies where generation >= own_generation and incarnation <> own) then
        raise 'the store is another incarnation';
    end if;
    insert into leaseflow.topologies
    select own_generation, own, found_retired, own_lives, own_systems, own_primaries, own_backends, own_addresses
    except select * from leaseflow.topologies;
    delete from leaseflow.topologies where generation between 0 and own_generation - generations_kept;
    commit;
end $$;
