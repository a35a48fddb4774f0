// `Date` reads the transaction's clock, so that a workflow gives the same answer on every worker.
// For the same reason `quickjs.patch` makes its local time zone UTC.

const SystemDate = Date;
const { prototype } = SystemDate;

function replace(target, name, value) {
  Object.defineProperty(target, name, { value, writable: true, configurable: true });
}

globalThis.Date = function Date(...parts) {
  if (!new.target) return new Date().toString();
  return Reflect.construct(SystemDate, parts.length ? parts : [host.now()], new.target);
};
Date.prototype = prototype;
replace(prototype, "constructor", Date);
replace(Date, "now", host.now);
replace(Date, "parse", SystemDate.parse);
replace(Date, "UTC", SystemDate.UTC);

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
