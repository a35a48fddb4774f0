// There is no `Intl`, and date packages catch that when they look up a time zone. They then go on
// with no date, or with a wrong one. So the compiler points `Intl.DateTimeFormat` here, unless a
// polyfill has supplied it, and to ask for a named zone ends the call. `typeof Intl` is unchanged.

defineGlobal("__absentIntl", {
  DateTimeFormat: function (_locales, options) {
    // A package can work out a fixed offset by itself.
    if (options?.timeZone && !/^[+-]/.test(options.timeZone)) host.refuseTimeZone();
    throw new ReferenceError("Intl is not defined");
  },
});
