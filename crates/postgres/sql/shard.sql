-- Which shard of which cluster this database is.
--
-- Every procedure in these files that takes a lock ends with COMMIT. So its locks
-- are gone before its reply is sent, and none ever waits on a worker.

create schema leaseflow;

-- One row. Every later version must keep these columns, so that any worker can
-- tell that the tables are not for it.
create table leaseflow.shard (
    schema_version integer not null,
    cluster_id bigint not null,
    shard_index integer not null,
    shard_count integer not null
);

-- One row. Every tenure up to these is of an earlier incarnation, and is sealed or retired
-- though it may have no row that says so. The incarnation is the one that sealed them.
create table leaseflow.succession (
    sealed_through bigint not null,
    retired_through bigint not null,
    incarnation text,
    ids_forgotten_before bytea not null
);
insert into leaseflow.succession values (0, 0, null, '');
