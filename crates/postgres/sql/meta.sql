-- The roster and the deployments, as a log of requests that every worker replays.

-- One row, whose lock orders the log.
create table leaseflow.meta_end (last bigint not null) with (fillfactor = 10);
alter table leaseflow.meta_end replica identity full;
insert into leaseflow.meta_end values (0);

-- It needs no sentinel, since its last request is never trimmed.
create table leaseflow.meta_log (
    number bigint primary key,
    wall_ms bigint not null,
    request bytea not null
) with (vacuum_truncate = false);

-- One row: the state after request `number`. The log goes back to the checkpoint
-- before it, so that workers that keep up never need to read this.
create table leaseflow.meta_checkpoint (number bigint not null, trimmed bigint not null, state bytea);
alter table leaseflow.meta_checkpoint replica identity full;
insert into leaseflow.meta_checkpoint values (0, 0, null);

-- Deployed code, which the log only refers to. It is not compressed, so a slice is read alone.
create table leaseflow.code (key bigint primary key, logged_at bigint not null, bytes bytea not null);
alter table leaseflow.code alter bytes set storage external;
insert into leaseflow.code values (0, 9223372036854775807, ''); -- The sentinel.

-- Logs `requests`, with the code that they refer to. Gives all that follows `applied`, which ends with
-- them, or else the checkpoint and all that follows that.
create procedure leaseflow.log_meta(
    requests bytea[], code_keys bigint[], codes bytea[], applied bigint,
    out ends_at bigint, out checkpoint bytea, out times_ms bigint[], out logged bytea[]
) language plpgsql as $$
begin
    perform leaseflow.check_copy();
    update leaseflow.meta_end set last = last + cardinality(requests) returning last into ends_at;
    insert into leaseflow.meta_log
    select ends_at - cardinality(requests) + place, extract(epoch from clock_timestamp()) * 1000, request
    from unnest(requests) with ordinality as given (request, place);
    if cardinality(codes) > 0 then
        insert into leaseflow.code select key, ends_at, bytes from unnest(code_keys, codes) as given (key, bytes);
    end if;

    select case when applied < saved.trimmed then saved.state end, news.times, news.all_requests
    into checkpoint, times_ms, logged
    from leaseflow.meta_checkpoint saved, lateral (
        select coalesce(array_agg(wall_ms order by number), '{}') as times,
            coalesce(array_agg(request order by number), '{}') as all_requests
        from leaseflow.meta_log
        where number > case when applied < saved.trimmed then saved.number else applied end
    ) news;
    commit;
end $$;

create procedure leaseflow.save_meta(applied bigint, new_state bytea) language plpgsql as $$
declare
    through bigint;
begin
    perform leaseflow.check_copy();
    update leaseflow.meta_checkpoint set trimmed = number, number = applied, state = new_state
    where number < applied returning trimmed into through;
    delete from leaseflow.meta_log where number <= through;
    commit;
end $$;
