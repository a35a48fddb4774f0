-- Workers of schema 13 refuse any other number. An update would give the row a new xmin, by which the
-- tables would seem to have been restored. This table is locked first, as it is by every call.
alter table leaseflow.shard drop column schema_version, add column schema_version integer not null default 14;

-- These are on a row that every shard has, so an earlier dump can still be restored over these tables.
alter table leaseflow.meta_checkpoint
    add column cluster_version integer not null default 20,
    add column migrated_through integer not null default 14;
