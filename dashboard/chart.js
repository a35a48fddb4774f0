// A chart of the history that the page has seen. Where it saw nothing, there is a gap.

import { element } from "./dom.js";
import { compact, duration } from "./format.js";
import { card } from "./parts.js";

/** The drawing is this wide and high, and is stretched to fit. */
const SIZE = 1000;
const SPAN_MS_MIN = 30_000;
const GAP_MS_MIN = 5000;
const LEVELS = [1, 0.75, 0.5, 0.25, 0];

/** Each of `series` is `[label, tone, (traffic) => number]`. The first is filled in. */
export function chart(title, history, series) {
  const endMs = history.at(-1).unixMs;
  const spanMs = Math.max(SPAN_MS_MIN, endMs - history[0].unixMs);
  const values = history.flatMap(({ traffic }) => series.map(([, , read]) => read(traffic) ?? 0));
  const top = roundUp(Math.max(1, ...values));
  const across = (unixMs) => Math.round(SIZE * (1 - (endMs - unixMs) / spanMs));
  const down = (value) => Math.round(SIZE * (1 - value / top));

  // Lines that lay along the floor would only hide each other.
  const moving = series.filter(([, , read]) => history.some(({ traffic }) => read(traffic) > 0));
  const lines = moving.map(([, tone, read], index) =>
    unbroken(history, read).map((run) => {
      const line = `M${run.map(({ unixMs, traffic }) => [across(unixMs), down(read(traffic))]).join("L")}`;
      const area = `${line}V${SIZE}H${across(run[0].unixMs)}Z`;
      return [
        index === 0 && element(`path.area.${tone}`, { d: area }),
        element(`path.${tone}`, { d: line }),
      ];
    }),
  );
  const width = (SIZE * 1000) / spanMs;
  const tips = history.map(({ unixMs, traffic }) => {
    const readings = series.map(([label, , read]) => `${label}: ${compact(read(traffic))}`);
    const tip = element("title", [new Date(unixMs).toLocaleTimeString(), ...readings].join("\n"));
    return element("rect", { x: across(unixMs) - width / 2, width, height: SIZE }, tip);
  });
  const grid = element("path.grid", {
    d: LEVELS.map((level) => `M0,${SIZE * level}H${SIZE}`).join(""),
  });
  const frame = {
    viewBox: `0 0 ${SIZE} ${SIZE}`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": title,
  };

  const labels = (texts) => texts.map((text) => element("span", text));
  return card(
    title,
    element(
      "div.legend",
      series.map(([label, tone]) => element(`span.swatch.${tone}`, label)),
    ),
    element(
      "div.chart",
      element("div.levels", labels(LEVELS.map((level) => compact(top * level)))),
      element("svg", frame, grid, lines.reverse(), tips),
      element("div.times", labels([`${duration(spanMs)} ago`, "now"])),
    ),
  );
}

/** The next number whose quarters are round. */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 4, 6, 8, 10].find((step) => step * unit >= value);
}

function unbroken(history, read) {
  const runs = [];
  for (const point of history.filter(({ traffic }) => read(traffic) != null)) {
    const last = runs.at(-1)?.at(-1);
    if (last && point.unixMs - last.unixMs < GAP_MS_MIN) runs.at(-1).push(point);
    else runs.push([point]);
  }
  return runs;
}
