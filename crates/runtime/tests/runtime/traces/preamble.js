let G = 5;
const T = { c: 1 },
  TABLE = { k: 4, 1: 7 },
  NAME = /^[\w-]{1,8}$/;
const RATES = new Map([
  ["1", 20],
  ["k", 0.5],
]);
const MANY = new Map(Array.from({ length: 40 }, (_, n) => [String(2 * n), n]));
const next = (
  (count) => () =>
    count++
)(10);
class Account {
  #pin = 4;
  constructor(cents) {
    this.cents = cents;
  }
  get doubled() {
    return 2 * this.cents;
  }
  set doubled(cents) {
    this.cents = cents / 2;
  }
  take(cents) {
    return (this.cents -= cents);
  }
  secret() {
    return (this.#pin += this.cents);
  }
}
class Savings extends Account {
  rate = 3;
  constructor(cents) {
    super(cents + 1);
  }
  take(cents) {
    return super.take(cents) - this.rate;
  }
}
class Plain extends Account {}
