-- A mirror's tables. They are made in the schema that is first on the search path.
-- Values are `json`, which keeps each as it was written. `jsonb` refuses some that a workflow can put.

create table if not exists rows (
  key text collate "C" not null,
  sort_key text collate "C" not null,
  value json not null,
  expires_at_ms bigint,
  primary key (key, sort_key)
);
create index if not exists rows_by_deadline on rows (expires_at_ms) where expires_at_ms is not null;

create table if not exists changes (
  number bigint generated always as identity,
  cursor text not null,
  at timestamptz not null,
  workflow text,
  id text,
  deployment bigint,
  caller text,
  key text collate "C" not null,
  sort_key text collate "C" not null,
  value json,
  expires_at_ms bigint,
  added numeric
);

create table if not exists gaps (
  since timestamptz not null,
  until timestamptz not null,
  reason text not null
);

create table if not exists progress (
  is_the_row boolean primary key default true check (is_the_row),
  prefixes text[] not null,
  cursor text,
  resolved timestamptz
);
