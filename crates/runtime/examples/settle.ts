import { workflow, abort } from "leaseflow";

type Ride = { ride: string; rider: string; driver: string; city: string; fare: number };

export const settle = workflow({
  keys: (a: Ride) => [
    `rider:${a.rider}`,
    `driver:${a.driver}`,
    `city:${a.city}`,
    `fees:${a.city}`,
    `receipt:${a.ride}`,
  ],
  run(tx, a) {
    const city = tx.get(`city:${a.city}`) ?? abort("no_city", a.city);
    const fee = Math.floor((a.fare * city.feePercent) / 100);
    const left = tx.step("charge", () => {
      const rider = tx.get(`rider:${a.rider}`) ?? abort("no_rider", a.rider);
      if (rider.cents < a.fare) abort("insufficient_funds", `${a.rider} is short`);
      tx.put(`rider:${a.rider}`, { ...rider, cents: rider.cents - a.fare, rides: rider.rides + 1 });
      return rider.cents - a.fare;
    });
    tx.step("pay", () => {
      const driver = tx.get(`driver:${a.driver}`) ?? { cents: 0, rides: 0 };
      tx.put(`driver:${a.driver}`, { cents: driver.cents + a.fare - fee, rides: driver.rides + 1 });
      tx.put(`fees:${a.city}`, { cents: (tx.get(`fees:${a.city}`)?.cents ?? 0) + fee });
    });
    tx.step("record", () => {
      tx.put(`city:${a.city}`, { ...city, rides: city.rides + 1 });
      tx.put(`receipt:${a.ride}`, { rider: a.rider, driver: a.driver, fare: a.fare, at: tx.now });
    });
    return { fee, left };
  },
});
