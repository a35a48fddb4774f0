-- Journals. The lock on a journal's row orders its appends against its seal.

-- A row is never deleted, because its owner may wake from a pause of any length.
create table leaseflow.journals (
    tenure bigint primary key,
    last bigint not null default 0,
    trimmed bigint not null default 0,
    sealed boolean not null default false
) with (fillfactor = 10);
insert into leaseflow.journals values (-1, 0, 0, true); -- The sentinel.

-- An entry lives for a fraction of a second, so this is vacuumed eagerly. It is
-- never truncated, which would lock out every append. Compressing it shortens the log.
create table leaseflow.entries (
    tenure bigint,
    sequence bigint,
    entry bytea compression lz4 not null,
    primary key (tenure, sequence)
) with (
    autovacuum_vacuum_cost_delay = 0,
    toast.autovacuum_vacuum_cost_delay = 0,
    vacuum_truncate = false,
    toast.vacuum_truncate = false
);
alter table leaseflow.entries alter entry set storage main;
insert into leaseflow.entries values (-1, 0, ''); -- The sentinel.

-- The entries are numbered from `first`. Those that the journal has already are skipped.
create procedure leaseflow.append(
    owner bigint, first bigint, batch bytea[], out ends_at bigint, out is_sealed boolean
) language plpgsql as $$
declare
    batch_end bigint := first + cardinality(batch) - 1;
begin
    perform leaseflow.check_copy();
    loop
        select last, sealed into ends_at, is_sealed
        from leaseflow.journals where tenure = owner for update;
        exit when found;
        insert into leaseflow.journals (tenure, sealed)
        select owner, owner between 1 and sealed_through from leaseflow.succession for share
        on conflict do nothing;
    end loop;
    if not is_sealed and ends_at + 1 between first and batch_end then
        insert into leaseflow.entries
        select owner, first + place - 1, entry
        from unnest(batch) with ordinality as given (entry, place)
        where first + place - 1 > ends_at;
        update leaseflow.journals set last = batch_end where tenure = owner;
        ends_at := batch_end;
    end if;
    commit;
end $$;

create procedure leaseflow.seal(owner bigint, out ends_at bigint) language plpgsql as $$
begin
    perform leaseflow.check_copy();
    insert into leaseflow.journals (tenure, sealed) values (owner, true)
    on conflict (tenure) do update set sealed = true
    returning last into ends_at;
    commit;
end $$;

-- Even a call that only asks takes the shard for its incarnation, by compare-and-swap from the one that
-- its worker found. So no earlier incarnation's seal comes after the answer that a succession rests on.
-- The first transaction waits for the journals that are being made, so the second sees them.
create procedure leaseflow.seal_through(through bigint, out last_tenure bigint, out untrimmed bigint[])
language plpgsql as $$
declare
    own constant text := current_setting('leaseflow.incarnation', true);
    taken_by text;
begin
    perform leaseflow.check_copy();
    select incarnation into taken_by from leaseflow.succession for update;
    if taken_by not in (own, current_setting('leaseflow.found_incarnation', true)) then
        raise 'the store is another incarnation';
    end if;
    update leaseflow.succession set incarnation = own where coalesce(incarnation, '') <> own;
    update leaseflow.succession set sealed_through = through, life = current_setting('leaseflow.life', true)
    where sealed_through < through;
    commit;
    perform leaseflow.check_copy();
    update leaseflow.journals set sealed = true where tenure <= through and not sealed;
    untrimmed := array(select tenure from leaseflow.journals where tenure <= through and trimmed < last);
    select greatest(sealed_through, (select max(tenure) from leaseflow.journals))
    into last_tenure from leaseflow.succession;
    commit;
end $$;

-- The journal's row is locked last, so that appends do not wait for the deletion.
create procedure leaseflow.trim(owner bigint, through bigint) language plpgsql as $$
declare
    after bigint;
begin
    perform leaseflow.check_copy();
    select trimmed, least(last, through) into after, through
    from leaseflow.journals where tenure = owner;
    if through > after then
        delete from leaseflow.entries
        where tenure = owner and sequence > after and sequence <= through;
        update leaseflow.journals set trimmed = through where tenure = owner and trimmed < through;
    end if;
    commit;
end $$;

-- One statement, so that the page and the end are of one moment.
create function leaseflow.read_journal(owner bigint, after bigint, page_bytes bigint)
returns table (ends_at bigint, sequence bigint, entry bytea) language sql stable as $$
    select journal.last, page.sequence, page.entry
    from leaseflow.journals journal
    left join lateral (
        select sequence, entry, sum(length(entry)) over (order by sequence) - length(entry) as bytes_before
        from leaseflow.entries
        where tenure = owner and sequence > greatest(after, journal.trimmed)
        order by sequence limit 4096
    ) page on bytes_before < page_bytes
    where journal.tenure = owner
    order by page.sequence
$$;
