//! Line plots as inline SVG. Every figure here spans decades, so the vertical axis is always logarithmic.

use std::error::Error;
use std::ops::Range;

use plotters::prelude::*;

use super::table::{escaped, grouped};

/// Okabe and Ito's colours, which stay distinct to colour-blind eyes.
const COLOURS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(0, 158, 115),
    RGBColor(230, 159, 0),
    RGBColor(213, 94, 0),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(90, 90, 90),
];

pub(super) struct Chart<'a> {
    pub(super) title: &'a str,
    pub(super) x_title: &'a str,
    pub(super) x_range: Range<f64>,
    pub(super) x_label: fn(f64) -> String,
    pub(super) y_title: &'a str,
    /// A line is broken where it has no value above 0.
    pub(super) lines: Vec<(&'a str, Vec<[f64; 2]>)>,
    /// Numbered, shaded stretches of the horizontal axis.
    pub(super) bands: &'a [(usize, [f64; 2])],
}

impl Chart<'_> {
    /// The plot with its caption and legend, or nothing if it has no points.
    pub(super) fn to_html(&self) -> String {
        let values = || self.lines.iter().flat_map(|(_, points)| points).map(|&[_, y]| y).filter(|&y| y > 0.0);
        let Some((least, most)) = values().reduce(f64::min).zip(values().reduce(f64::max)) else {
            return String::new();
        };
        let mut svg = String::new();
        self.draw(&mut svg, least / 1.5..(most * 2.5).max(least * 10.0)).expect("drawing into a string cannot fail");

        let drawn = self.lines.iter().zip(COLOURS).filter(|((_, points), _)| points.iter().any(|&[_, y]| y > 0.0));
        let key = |((name, _), RGBColor(r, g, b)): (&(&str, _), _)| {
            format!("<span style=\"--line:rgb({r},{g},{b})\">{}</span>", escaped(name))
        };
        format!(
            "<figure><figcaption><b>{}</b>{}</figcaption>{svg}</figure>",
            self.title,
            drawn.map(key).collect::<String>()
        )
    }

    fn draw(&self, svg: &mut String, y_range: Range<f64>) -> Result<(), Box<dyn Error>> {
        let area = SVGBackend::with_string(svg, (1000, 290)).into_drawing_area();
        let mut plot = (ChartBuilder::on(&area).margin(8).margin_right(30).x_label_area_size(42).y_label_area_size(90))
            .build_cartesian_2d(self.x_range.clone(), y_range.clone().log_scale().with_key_points(marks(&y_range)))?;
        plot.configure_mesh()
            .light_line_style(TRANSPARENT)
            .bold_line_style(BLACK.mix(0.08))
            .axis_style(BLACK.mix(0.4))
            .label_style(("sans-serif", 15))
            .x_desc(self.x_title)
            .y_desc(self.y_title)
            .x_label_formatter(&|&x| (self.x_label)(x))
            .y_label_formatter(&|&y| if y >= 10.0 { grouped(y.round() as u64) } else { plain(y) })
            .draw()?;

        for (index, &(number, [from, until])) in self.bands.iter().enumerate() {
            let until = until.min(self.x_range.end);
            plot.draw_series([Rectangle::new([(from, y_range.start), (until, y_range.end)], RED.mix(0.07).filled())])?;
            if index == 0 || self.bands[index - 1].0 != number {
                let label =
                    Text::new(number.to_string(), (4, 4), ("sans-serif", 16).into_font().color(&RGBColor(170, 30, 30)));
                plot.draw_series([EmptyElement::at((from, y_range.end)) + label])?;
            }
        }
        for ((_, points), colour) in self.lines.iter().zip(COLOURS) {
            for piece in points.split(|&[_, y]| y <= 0.0).filter(|piece| !piece.is_empty()) {
                let line = LineSeries::new(piece.iter().map(|&[x, y]| (x, y)), colour.filled().stroke_width(2));
                plot.draw_series(line.point_size(if piece.len() == 1 { 2 } else { 0 }))?;
            }
        }
        Ok(area.present()?)
    }
}

/// Round values for a logarithmic axis, few enough not to collide.
fn marks(range: &Range<f64>) -> Vec<f64> {
    let steps: &[f64] = if range.end / range.start > 3e3 { &[1.0] } else { &[1.0, 2.0, 5.0] };
    let all = (-6..12).flat_map(|decade| steps.iter().map(move |step| step * 10f64.powi(decade)));
    all.filter(|mark| range.contains(mark)).collect()
}

/// Without the noise of binary fractions, or zeros at the end.
pub(super) fn plain(value: f64) -> String {
    ((value * 1e6).round() / 1e6 + 0.0).to_string()
}
