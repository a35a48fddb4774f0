// `Date` reads the transaction's clock, so that a workflow gives the same answer on every worker.
// For the same reason `quickjs.patch` makes its local time zone UTC.

const SystemDate = Date;
const { prototype } = SystemDate;

function replace(target, name, value) {
  Object.defineProperty(target, name, { value, writable: true, configurable: true });
}

// A stored deployment may have loaded only because QuickJS read a date that Node does not.
const parseLeniently = (text) => (isLenient ? host.parseDateAsUpstream : SystemDate.parse)(text);

globalThis.Date = function Date(...parts) {
  if (!new.target) return new Date().toString();
  if (isLenient && parts.length === 1 && typeof parts[0] === "string") {
    parts = [parseLeniently(parts[0])];
  }
  return Reflect.construct(SystemDate, parts.length ? parts : [host.now()], new.target);
};
Object.defineProperties(Date, {
  prototype: { value: prototype, writable: false },
  length: { value: SystemDate.length },
});
replace(prototype, "constructor", Date);
replace(Date, "now", host.now);
replace(Date, "parse", isLenient ? parseLeniently : SystemDate.parse);
replace(Date, "UTC", SystemDate.UTC);

const zoneName = " (Coordinated Universal Time)";
for (const name of ["toString", "toTimeString"]) {
  const withoutZoneName = prototype[name];
  replace(prototype, name, function () {
    const text = withoutZoneName.call(this);
    return text === "Invalid Date" ? text : text + zoneName;
  });
}
