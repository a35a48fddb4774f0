-- Settles a ride in one round trip, at either isolation level.
--
-- Rows are locked in one order, so there are no deadlocks, and the promo comes last,
-- so a hot one is held for little more than the commit. The id is not looked up first:
-- a repeat fails on the primary key, which undoes it, and its client reads the outcome.

create function settle(
    id uuid, riders bigint[], driver bigint, city bigint, promo bigint, fare integer,
    fee_percent integer, discount_max integer,
    out outcome text, out discount integer, out fee integer, out promo_left bigint
) language plpgsql as $$
declare
    ways constant integer := cardinality(riders);
    shares integer[];
    places integer[] := '{1}';
    place integer;
    charged integer[] := '{}';
begin
    fee := fare * fee_percent / 100;
    discount := 0;
    if promo is not null then
        select cents into strict promo_left from promos where name = promo;
        discount := least(promo_left, discount_max, fare);
    end if;

    shares := array_fill((fare - discount) / ways, array[ways]);
    shares[1] := shares[1] + (fare - discount) % ways;
    if ways > 1 then
        places := array(select n from generate_subscripts(riders, 1) n order by riders[n]);
    end if;
    foreach place in array places loop
        update wallets set cents = cents - shares[place]
        where name = riders[place] and cents >= shares[place];
        if not found then
            -- Giving the money back spares every other ride a subtransaction.
            foreach place in array charged loop
                update wallets set cents = cents + shares[place] where name = riders[place];
            end loop;
            outcome := 'short';
            insert into rides values (id, outcome);
            return;
        end if;
        charged := charged || place;
    end loop;

    update drivers set cents = cents + fare - fee where name = driver;
    insert into fees values (city, fee, pg_backend_pid())
    on conflict (name, session) do update set cents = fees.cents + excluded.cents;

    if discount > 0 then
        update promos set cents = cents - discount
        where name = promo and least(cents, discount_max, fare) = discount
        returning cents into promo_left;
        if not found then
            raise serialization_failure using message = 'the promo ran out meanwhile';
        end if;
    end if;
    outcome := 'committed';
    insert into rides
    values (id, outcome, discount, fee, promo_left, riders, shares, driver, city, promo, fare);
end
$$;
