-- Kestrel's books. The spare room in each page lets an update leave the index alone.
-- Accounts get their primary keys once they are loaded.

create table wallets (name bigint not null, cents bigint not null) with (fillfactor = 90);
create table drivers (name bigint not null, cents bigint not null) with (fillfactor = 90);
create table promos (name bigint not null, cents bigint not null) with (fillfactor = 90);

-- A row stays locked until its commit has reached a standby, and one city has a
-- seventh of all rides. So its fees are the sum of a row for each session.
create table fees (
    name bigint not null,
    cents bigint not null,
    session integer not null default 0
) with (fillfactor = 90);

-- One row is both an id's outcome and, if that is a commit, its receipt.
create table rides (
    id uuid primary key,
    outcome text not null,
    discount integer,
    fee integer,
    promo_left bigint,
    riders bigint[],
    shares integer[],
    driver bigint,
    city bigint,
    promo bigint,
    fare integer
);
