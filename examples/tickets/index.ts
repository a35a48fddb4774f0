// A box office: seats are held for a while, and then bought or lost.
//
// Nothing has to release a hold. It simply stops counting once `tx.now` has passed it.

import { abort, workflow, type Transaction } from "leaseflow";

const HOLD_MS = 10 * 60_000;

type Seat = { cents: number; order?: string; heldUntil?: number; sold?: true };
type Order = { show: string; seats: string[] };

const seatKey = (show: string, seat: string) => `seat:${show}:${seat}`;
const orderKey = (order: string) => `order:${order}`;

/** Puts up to 64 seats on sale. Those that are on sale already are left as they are. */
export const offer = workflow({
  keys: ({ show, seats }: Order & { cents: number }) => seats.map((seat) => seatKey(show, seat)),
  run(tx, { show, seats, cents }) {
    for (const key of seats.map((seat) => seatKey(show, seat))) {
      if (!tx.get(key)) tx.put(key, { cents });
    }
  },
});

/** Holds all of the seats for a new order, or none of them. */
export const hold = workflow({
  keys: ({ order, show, seats }: Order & { order: string }) => [
    orderKey(order),
    ...seats.map((seat) => seatKey(show, seat)),
  ],
  run(tx, { order, show, seats }) {
    if (tx.get(orderKey(order))) abort("order_exists", `there is already an order ${order}`);
    const heldUntil = tx.now + HOLD_MS;
    for (const name of seats) {
      const { cents, sold, heldUntil: othersUntil = 0 } = load(tx, show, name);
      if (sold || tx.now < othersUntil) abort("seat_taken", `${name} is taken`);
      tx.put(seatKey(show, name), { cents, order, heldUntil });
    }
    tx.put(orderKey(order), { show, seats });
    return { heldUntil };
  },
});

/** Buys an order's seats, unless somebody else has taken one since its hold ran out. */
export const buy = workflow({
  // The seats are known only once the order is read. The engine finds them as it goes.
  keys: ({ order }: { order: string }) => [orderKey(order)],
  run(tx, { order }) {
    const { show, seats } = tx.get<Order>(orderKey(order)) ?? abort("no_order", order);
    let cents = 0;
    for (const name of seats) {
      const seat = load(tx, show, name);
      if (seat.order !== order) abort("hold_lost", `${name} has gone to another order`);
      if (seat.sold) abort("already_bought", order);
      tx.put(seatKey(show, name), { cents: seat.cents, order, sold: true });
      cents += seat.cents;
    }
    return { cents };
  },
});

function load(tx: Transaction, show: string, seat: string): Seat {
  return tx.get<Seat>(seatKey(show, seat)) ?? abort("no_seat", `${show} has no seat ${seat}`);
}
