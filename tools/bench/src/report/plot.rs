//! A run's course as an SVG file: one panel for each figure, over the same seconds.

use std::path::Path;

use anyhow::{Context, Result};
use indicatif::HumanCount;
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::{Figures, Measured, Moment, Report};
use crate::choices::System;

const WIDTH_PX: u32 = 900;
const LEGEND_WIDTH_PX: u32 = 130;
const PANEL_HEIGHT_PX: u32 = 160;
/// Keeps the top edge above any wait that a client would sit through.
const NO_ANSWER_MS: f64 = 20_000.0;
const FONT: &str = "sans-serif";
/// They can be told apart with any colour vision.
const COLOURS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
const EVENT_COLOUR: RGBColor = RGBColor(253, 243, 214);
const GRID_COLOUR: RGBColor = RGBColor(225, 225, 225);

type Line = (&'static str, fn(&Moment) -> f64);
type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

struct Panel {
    title: &'static str,
    logarithmic: bool,
    lines: &'static [Line],
}

const PANELS: [Panel; 6] = [
    Panel {
        title: "Requests a second",
        logarithmic: false,
        lines: &[("due", |at| at.due as f64), ("committed", |at| at.committed as f64)],
    },
    Panel {
        title: "Wait in ms (the top edge is no answer)",
        logarithmic: true,
        lines: &[("p50", |at| at.p50_ms), ("p99", |at| at.p99_ms)],
    },
    Panel {
        title: "Between workers, a second",
        logarithmic: false,
        lines: &[("forwards", |at| at.forwards), ("lease moves", |at| at.lease_moves)],
    },
    Panel {
        title: "Workflows that needed no move and no hop, %",
        logarithmic: false,
        lines: &[("local", |at| 100.0 * at.local_share)],
    },
    Panel {
        title: "Store load, a second",
        logarithmic: false,
        lines: &[("calls", |at| at.store_calls), ("keys claimed", |at| at.claims)],
    },
    Panel {
        title: "Busy cores",
        logarithmic: false,
        lines: &[("workers", |at| at.worker_cores), ("store", |at| at.store_cores)],
    },
];

impl Report {
    /// Writes nothing for a scenario that has no course over time.
    pub(crate) fn plot(&self, folder: &Path) -> Result<()> {
        let Measured::Load(figures) = &self.measured else { return Ok(()) };
        let Self { scenario, seed, setting, .. } = self;
        let (name, subject) = match setting.system {
            System::Leaseflow => (format!("{scenario}"), format!("{} workers", setting.workers)),
            peer => (format!("{scenario}-{peer}"), peer.to_string()),
        };
        let path = folder.join(format!("{name}-{seed}.svg"));
        let title = format!("{scenario} on {subject}, by the second");
        let draw = || -> Result<()> {
            std::fs::create_dir_all(folder)?;
            let size = (WIDTH_PX, PANEL_HEIGHT_PX * PANELS.len() as u32);
            let sheet = SVGBackend::new(&path, size).into_drawing_area();
            sheet.fill(&WHITE)?;
            let areas = sheet.titled(&title, (FONT, 22))?.split_evenly((PANELS.len(), 1));
            PANELS.iter().zip(&areas).try_for_each(|(panel, area)| panel.draw(area, figures))?;
            Ok(sheet.present()?)
        };
        draw().with_context(|| format!("cannot write {}", path.display()))?;
        eprintln!("drew {}", path.display());
        Ok(())
    }
}

impl Panel {
    fn draw(&self, area: &Area<'_>, figures: &Figures) -> Result<()> {
        let values = self.lines.iter().flat_map(|(_, value)| figures.course.iter().map(value));
        let drawn = |value| if value == f64::INFINITY { NO_ANSWER_MS } else { value };
        let highest = values.map(drawn).fold(1.0, f64::max);
        if self.logarithmic {
            let top = 10_f64.powf((1.5 * highest).log10().ceil());
            self.draw_on(area, figures, (0.1..top).log_scale(), [0.1, top])
        } else {
            self.draw_on(area, figures, 0.0..1.1 * highest, [0.0, 1.1 * highest])
        }
    }

    fn draw_on<Axis>(
        &self,
        area: &Area<'_>,
        figures: &Figures,
        axis: Axis,
        [bottom, top]: [f64; 2],
    ) -> Result<()>
    where
        Axis: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let mut chart = ChartBuilder::on(area)
            .caption(self.title, (FONT, 16))
            .margin_right(LEGEND_WIDTH_PX)
            .x_label_area_size(24)
            .y_label_area_size(70)
            .build_cartesian_2d(0.0..f64::from(figures.seconds), axis)?;
        let [start, end] = figures.event_s.map(f64::from);
        chart
            .draw_series([Rectangle::new([(start, bottom), (end, top)], EVENT_COLOUR.filled())])?;
        chart
            .configure_mesh()
            .label_style((FONT, 14))
            .y_labels(5)
            .max_light_lines(0)
            .bold_line_style(GRID_COLOUR)
            .x_label_formatter(&tick)
            .y_label_formatter(&tick)
            .draw()?;
        for (place, ((label, value), colour)) in (1..).zip(self.lines.iter().zip(COLOURS)) {
            let points = (0..).zip(&figures.course).map(|(at, moment)| (at, value(moment)));
            let points = points.filter(|(_, value)| !value.is_nan());
            let points = points.map(|(at, value)| (f64::from(at) + 0.5, value.clamp(bottom, top)));
            chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
            let beside = ((WIDTH_PX - LEGEND_WIDTH_PX) as i32 + 12, 20 + 20 * place);
            area.draw_text(label, &(FONT, 16).into_font().color(&colour), beside)?;
        }
        Ok(())
    }
}

fn tick(value: &f64) -> String {
    if *value >= 1000.0 {
        HumanCount(*value as u64).to_string()
    } else {
        (*value as f32).to_string()
    }
}
