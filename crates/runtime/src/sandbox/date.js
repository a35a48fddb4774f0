// `Date` reads the transaction's clock, and its local time zone is UTC, so
// that a workflow gives the same answer on every worker.

const SystemDate = Date;
const { prototype, parse: parseLocal, UTC } = SystemDate;

function replace(target, name, value) {
  Object.defineProperty(target, name, { value, writable: true, configurable: true });
}

function parse(text) {
  text = String(text).trim();
  const hasZone = /(\dZ|\b(Z|UTC?|GMT|[ECMP][SD]T|[WCE]ES?T))\b|:[\d.]+\s*[+-]\d/i.test(text);
  if (hasZone || /^[+-]?\d+(-\d\d){0,2}$/.test(text)) return parseLocal(text);
  return parseLocal(/\dT\d/.test(text) ? `${text}Z` : `${text} GMT`);
}

const { getTime } = prototype;
const isPrimitive = (value) => Object(value) !== value;

// What the system's `Date` would make of `value`, before parsing any text in the machine's zone.
function primitiveOf(value) {
  if (isPrimitive(value)) return value;
  try {
    return getTime.call(value);
  } catch {
    // It is not a date.
  }
  const convert = value[Symbol.toPrimitive];
  const primitive =
    convert == null
      ? prototype[Symbol.toPrimitive].call(value, "number")
      : convert.call(value, "default");
  if (isPrimitive(primitive)) return primitive;
  throw new TypeError("cannot convert this object to a date");
}

function timeOf(parts) {
  if (parts.length === 0) return host.now();
  if (parts.length > 1) return UTC(...parts);
  const time = primitiveOf(parts[0]);
  return typeof time === "string" ? parse(time) : time;
}

globalThis.Date = function Date(...parts) {
  if (!new.target) return new Date().toString();
  return Reflect.construct(SystemDate, [timeOf(parts)], new.target);
};
Date.prototype = prototype;
replace(prototype, "constructor", Date);
replace(Date, "now", host.now);
replace(Date, "parse", parse);
replace(Date, "UTC", UTC);

for (const name of Object.getOwnPropertyNames(prototype)) {
  if (/^[gs]etUTC/.test(name)) replace(prototype, name.replace("UTC", ""), prototype[name]);
}
delete prototype.getYear;
delete prototype.setYear;
replace(prototype, "getTimezoneOffset", () => 0);

const dayPart = ([weekday, day, month, year]) => `${weekday} ${month} ${day} ${year}`;
const timePart = (fields) => `${fields[4]} GMT+0000`;
const formats = { Date: [dayPart], Time: [timePart], "": [dayPart, timePart] };
for (const [name, parts] of Object.entries(formats)) {
  const format = function () {
    if (Number.isNaN(this.getTime())) return "Invalid Date";
    const fields = this.toUTCString().split(/,? /);
    return parts.map((part) => part(fields)).join(" ");
  };
  replace(prototype, `to${name}String`, format);
  replace(prototype, `toLocale${name}String`, format);
}
