// The built-ins that need `Intl`. Each gives what Node does, or throws and says what works. The
// default locale is en-US, and the default time zone is UTC.

// Runs assign to this. Only a variable of the top level is sure to be named as the runtime's own.
let latestCollation;

{
  const refuse = (what, advice) => {
    throw new RangeError(`${what} is not supported in workflows; ${advice}`);
  };

  // The one locale that was asked for. To choose among several would take Node's list of them.
  const localeOf = (locales = "en-US") => {
    const [locale = "en-US", ...others] = Array.isArray(locales) ? locales : [locales];
    if (typeof locale !== "string" || others.length) refuse(show(locales), "name one locale");
    return locale;
  };

  const namesOf = (object) =>
    object === null || object === Object.prototype
      ? []
      : [...Object.getOwnPropertyNames(object), ...namesOf(Object.getPrototypeOf(object))];

  const optionsOf = (options = {}, names, advice) => {
    if (options === null) throw new TypeError("the options must be an object");
    for (const name of namesOf(options)) {
      if (name !== "constructor" && options[name] !== undefined && !names.includes(name)) {
        refuse(`the option ${name}`, `there are ${names.join(", ")}; ${advice}`);
      }
    }
    return options;
  };

  const replaceChecked = (target, name, method, ignoringLocales = target[name]) => {
    const checked = function (...values) {
      return (isLenient ? ignoringLocales : method).apply(this, values);
    };
    Object.defineProperty(checked, "name", { value: name });
    replace(target, name, checked);
  };

  // Dates

  const two = (number) => String(number).padStart(2, "0");
  const clock24 = ({ hour, rest }) => `${two(hour)}:${rest}`;
  const clock12 = (halves) => (it) => `${it.hour % 12 || 12}:${it.rest} ${halves[+(it.hour > 11)]}`;
  const isoDay = ({ year, month, day }) => `${year}-${two(month)}-${two(day)}`;
  const usDay = ({ year, month, day }, pad) => `${pad(month)}/${pad(day)}/${year}`;
  const britishDay = ({ year, month, day }) => `${two(day)}/${two(month)}/${year}`;
  const dateFormats = new Map([
    ["en", [usDay, ", ", clock12(["AM", "PM"])]],
    ["en-us", [usDay, ", ", clock12(["AM", "PM"])]],
    ["en-ca", [isoDay, ", ", clock12(["a.m.", "p.m."])]],
    ["en-gb", [britishDay, ", ", clock24]],
    ["sv", [isoDay, " ", clock24]],
    ["sv-se", [isoDay, " ", clock24]],
  ]);
  const DATE_ADVICE = 'toLocaleString("sv-SE", { timeZone }) gives the local day and time';

  const localFields = (time, timeZone = "UTC") => {
    const year = new SystemDate(time).getUTCFullYear();
    // Tables of zones disagree about earlier times.
    const firstYear = timeZone === "UTC" ? 1583 : 1970;
    if (year < firstYear || year > 9998) refuse(`the year ${year}`, "use toISOString()");
    const offset = host.zoneOffset(`${timeZone}`, time);
    if (offset === undefined) {
      throw new RangeError(`there is no time zone ${show(timeZone)}; use one like "Asia/Tokyo"`);
    }
    const local = new SystemDate(time + offset);
    return {
      year: local.getUTCFullYear(),
      month: local.getUTCMonth() + 1,
      day: local.getUTCDate(),
      hour: local.getUTCHours(),
      rest: `${two(local.getUTCMinutes())}:${two(local.getUTCSeconds())}`,
    };
  };

  for (const part of ["Date", "Time", ""]) {
    const names = part === "Date" ? ["timeZone", "year", "month", "day"] : ["timeZone"];
    const format = function (locales, options) {
      const time = prototype.getTime.call(this);
      if (Number.isNaN(time)) return "Invalid Date";
      const locale = localeOf(locales);
      const [dayText, between, timeText] =
        dateFormats.get(locale.toLowerCase()) ??
        refuse(`a date in ${locale}`, `there are en-US, en-CA, en-GB and sv-SE; ${DATE_ADVICE}`);
      const { timeZone, year, month, day } = optionsOf(options, names, DATE_ADVICE);
      const isPadded = year === "numeric" && month === "2-digit" && day === "2-digit";
      if (!isPadded && [year, month, day].some((it) => it !== undefined)) {
        refuse("that layout of a date", 'the year must be "numeric", and the others "2-digit"');
      }
      const fields = localFields(time, timeZone);
      const texts = { Date: dayText(fields, isPadded ? two : String), Time: timeText(fields) };
      return texts[part] ?? texts.Date + between + texts.Time;
    };
    replaceChecked(prototype, `toLocale${part}String`, format, prototype[`to${part}String`]);
  }

  // Numbers

  const NUMBER_LOCALES = ["en", "en-us", "en-ca", "en-gb"];
  const FRACTION_OPTIONS = ["minimumFractionDigits", "maximumFractionDigits"];
  const NUMBER_OPTIONS = [...FRACTION_OPTIONS, "useGrouping", "style", "currency"];
  const NUMBER_ADVICE = "use toFixed(), or format it in the client";
  const currencySigns = new Map([["USD", "$"], ["EUR", "€"], ["GBP", "£"]]);

  const fractionDigits = (options, [usualLeast, usualMost]) => {
    const [least, most] = FRACTION_OPTIONS.map((name) => {
      if (options[name] === undefined) return undefined;
      if (options[name] >= 0 && options[name] <= 20) return Math.floor(options[name]);
      throw new RangeError(`${name} must be from 0 to 20`);
    });
    if (least > most) throw new RangeError(`${FRACTION_OPTIONS.join(" is over ")}`);
    return [least ?? Math.min(usualLeast, most ?? 20), most ?? Math.max(usualMost, least ?? 0)];
  };

  // Unlike toFixed, this rounds the shortest decimal that reads as the number: 1.005 gives 1.01.
  const decimal = (size, [least, most], isGrouped) => {
    if (typeof size === "number" && !Number.isFinite(size)) return size ? "∞" : "NaN";
    const [, whole, fraction = "", power = 0] = /^(\d+)(?:\.(\d+))?(?:e(.+))?$/.exec(`${size}`);
    const shift = BigInt(Number(power) - fraction.length + most + 1);
    const exact = BigInt(whole + fraction);
    const tenths = shift < 0n ? exact / 10n ** -shift : exact * 10n ** shift;
    const digits = `${(tenths + 5n) / 10n}`.padStart(most + 1, "0");
    const point = digits.length - most;
    const before = digits.slice(0, point);
    const after = digits.slice(point).replace(/0+$/, "").padEnd(least, "0");
    return (isGrouped ? before.replace(/\B(?=(\d{3})+$)/g, ",") : before) + (after && `.${after}`);
  };

  for (const type of [Number, BigInt]) {
    const { valueOf, toString } = type.prototype;
    const format = function (locales, given) {
      const value = valueOf.call(this);
      const locale = localeOf(locales).toLowerCase();
      if (!NUMBER_LOCALES.includes(locale)) {
        refuse(`a number in ${locales}`, `there are en-US, en-CA and en-GB; ${NUMBER_ADVICE}`);
      }
      const options = optionsOf(given, NUMBER_OPTIONS, NUMBER_ADVICE);
      const { style = "decimal", currency, useGrouping = true } = options;
      const isMoney = style === "currency" && (locale === "en" || locale === "en-us");
      const sign = isMoney ? currencySigns.get(currency) : "";
      if (isMoney ? !sign : style !== "decimal" || currency !== undefined) {
        refuse("that style or currency", `there are USD, EUR and GBP in en-US; ${NUMBER_ADVICE}`);
      }
      if (typeof useGrouping !== "boolean") refuse("that useGrouping", "give true or false");
      const isNegative = value < 0 || Object.is(value, -0);
      const digits = fractionDigits(options, isMoney ? [2, 2] : [0, 3]);
      const text = decimal(isNegative ? -value : value, digits, useGrouping);
      return `${isNegative ? "-" : ""}${sign}${text}`;
    };
    replaceChecked(type.prototype, "toLocaleString", format, function () {
      return toString.call(this);
    });
  }

  for (const list of [Array, Object.getPrototypeOf(Uint8Array)]) {
    replaceChecked(list.prototype, "toLocaleString", function (locales, options) {
      const format = (item) => (item == null ? "" : `${item.toLocaleString(locales, options)}`);
      return Array.from(Array.prototype.values.call(this), format).join(",");
    });
  }

  // Strings

  const COLLATION_OPTIONS = ["sensitivity", "numeric", "caseFirst", "ignorePunctuation"];
  const PLAIN_LOCALE = /^[a-z]{2}(-[a-z]{4})?(-[a-z]{2}|-\d{3})?$/i;

  const plainLocaleOf = (locales) => {
    const locale = localeOf(locales);
    return PLAIN_LOCALE.test(locale) ? locale : refuse(`the locale ${locale}`, "use one like de-AT");
  };
  const textOf = (value) => {
    if (value == null) throw new TypeError(`${value} is not a string`);
    return `${value}`;
  };

  // Only these have another order than their language. Our tables would guess more from a region.
  const VARIANT = /^(bs-Cyrl|ff-Adlm|fr-CA|kk-Arab|sr-Latn|zh-(Hant|TW|HK|MO)|[a-z]{2})\b/i;

  const collationOf = (locales, given) => {
    const options = optionsOf(given, COLLATION_OPTIONS, "or compare with <");
    const { sensitivity = "variant", numeric, caseFirst, ignorePunctuation } = options;
    if (![undefined, "upper", "lower", "false"].includes(caseFirst)) {
      throw new RangeError('caseFirst must be "upper", "lower" or "false"');
    }
    if (!["base", "accent", "case", "variant"].includes(sensitivity)) {
      throw new RangeError('sensitivity must be "base", "accent", "case" or "variant"');
    }
    const locale = plainLocaleOf(locales);
    // Our tables order these otherwise than Node's.
    if (/^(bo|iw|ji|kl|ln|mo|se|sh|tl|yi)\b/i.test(locale)) refuse(`ordering in ${locale}`, "use en");
    const keywords = `-u-kn-${!!numeric}${caseFirst ? `-kf-${caseFirst}` : ""}`;
    return `${VARIANT.exec(locale)[0]}${keywords} ${sensitivity} ${!!ignorePunctuation}`;
  };

  // A sort gives the same arguments over and over, and to check them costs more than to compare.
  latestCollation = { names: [], settings: collationOf() };

  const isLatest = (locales, options) => {
    const latest = latestCollation;
    if (locales !== latest.locales || typeof locales === "object") return false;
    if (options === undefined) return latest.options === undefined;
    if (!options || Object.getPrototypeOf(options) !== Object.prototype) return false;
    const names = Object.getOwnPropertyNames(options);
    for (let at = 0; at < names.length; at++) {
      if (names[at] !== latest.names[at] || options[names[at]] !== latest.values[at]) return false;
    }
    return names.length === latest.names.length;
  };

  replaceChecked(String.prototype, "localeCompare", function (other, locales, options) {
    const texts = [textOf(this), `${other}`];
    if (!isLatest(locales, options)) {
      const settings = collationOf(locales, options);
      const names = namesOf(options ?? null);
      const values = names.map((name) => options[name]);
      latestCollation = { locales, options, settings, names, values };
    }
    const order = host.collate(texts, latestCollation.settings);
    if (order !== undefined) return order;
    if (texts.every((text) => text.isWellFormed())) refuse(`ordering in ${locales}`, "use en");
    refuse("ordering half of a surrogate pair", "use toWellFormed() first");
  });

  for (const name of ["UpperCase", "LowerCase"]) {
    const convert = String.prototype[`to${name}`];
    replaceChecked(String.prototype, `toLocale${name}`, function (locales) {
      if (/^(az|el|lt|tr)\b/i.test(plainLocaleOf(locales))) {
        refuse(`changing case in ${locales}`, `replace its special letters, and use to${name}()`);
      }
      return convert.call(this);
    });
  }
}
