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
