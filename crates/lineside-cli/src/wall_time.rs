//! Times as an operator types them.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use jiff::civil::{DateTime, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{Timestamp, ToSpan, Zoned};

const FORMS: &str =
    "give a length of time such as 10min, or a time such as 14:02, '2027-01-08 14:02' or 2027-01-08T14:02:00Z";

/// A length of time, or a time by the wall clock. One with no offset or zone is in this host's zone.
#[derive(Debug, Clone, PartialEq)]
pub enum When {
    Length(Duration),
    Exact(Timestamp),
    Dated(DateTime, Option<TimeZone>),
    OfDay(Time, Option<TimeZone>),
}

impl When {
    pub fn parse(text: &str) -> Result<Self, String> {
        if let Ok(length) = humantime::parse_duration(text) {
            return Ok(Self::Length(length));
        }
        // The library's civil types would accept an offset or a zone, and drop it.
        let on_any_day = format!("2000-01-01T{text}");
        let has_date = text.get(4..5) == Some("-") && !text[..4].contains(':');
        let pieces = Pieces::parse(if has_date { text } else { &on_any_day }).map_err(|_| FORMS)?;
        let offset = pieces.to_numeric_offset().map(TimeZone::fixed);
        let zone = pieces.to_time_zone().map_err(|it| it.to_string())?;
        let time = pieces.time().unwrap_or_default();
        match (has_date, offset, zone) {
            (false, ..) if !text.get(..3).is_some_and(|it| it.ends_with(':')) => Err(FORMS.to_owned()),
            (false, Some(_), Some(_)) => Err("with no date, give an offset or a zone, and not both".to_owned()),
            (true, Some(_), Some(_)) => {
                text.parse().map(|it: Zoned| Self::Exact(it.into())).map_err(|it| it.to_string())
            }
            (false, offset, zone) => Ok(Self::OfDay(time, offset.or(zone))),
            (true, offset, zone) => Ok(Self::Dated(pieces.date().to_datetime(time), offset.or(zone))),
        }
    }

    /// A length counts back from `latest`, and a time of day is the last such up to that.
    pub fn before(&self, latest: SystemTime) -> Result<SystemTime> {
        self.near(latest, false, &TimeZone::system())
    }

    /// The same, but a time of day is the first such from `earliest` on.
    pub fn after(&self, earliest: SystemTime) -> Result<SystemTime> {
        self.near(earliest, true, &TimeZone::system())
    }

    fn near(&self, limit: SystemTime, is_after: bool, own_zone: &TimeZone) -> Result<SystemTime> {
        match self {
            Self::Length(length) => Ok(limit.checked_sub(*length).unwrap_or(SystemTime::UNIX_EPOCH)),
            Self::Exact(time) => Ok((*time).into()),
            Self::Dated(time, zone) => match instants(*time, zone.as_ref().unwrap_or(own_zone))? {
                [earlier, later] if earlier == later => Ok(earlier.into()),
                [earlier, later] => {
                    bail!("{time} comes twice, since the clocks go back; give an offset, or {earlier} or {later}")
                }
            },
            Self::OfDay(time, zone) => {
                let (zone, limit) = (zone.as_ref().unwrap_or(own_zone), Timestamp::try_from(limit)?);
                let today = zone.to_datetime(limit).date();
                for date in today.series(if is_after { 1.day() } else { (-1).day() }).take(3) {
                    // On a day that lacks the time, only one that lies on the wrong side can be passed over.
                    let nearly = zone.to_ambiguous_timestamp(date.to_datetime(*time));
                    if if is_after { nearly.later()? < limit } else { nearly.earlier()? > limit } {
                        continue;
                    }
                    let mut times = instants(date.to_datetime(*time), zone)?.into_iter();
                    let found = if is_after { times.find(|&it| it >= limit) } else { times.rfind(|&it| it <= limit) };
                    return found.map(Into::into).context(FORMS);
                }
                bail!("no day near {today} has the time {time}")
            }
        }
    }
}

/// The first and the last instant at which a zone's clocks show a time.
fn instants(time: DateTime, zone: &TimeZone) -> Result<[Timestamp; 2]> {
    let instants = zone.to_ambiguous_timestamp(time);
    if let AmbiguousOffset::Gap { .. } = instants.offset() {
        bail!("{time} never comes, since the clocks go forward; give another time, or an offset");
    }
    Ok([instants.earlier()?, instants.later()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The answer or the error, for a time that is typed in this zone.
    fn read(text: &str, limit: &str, is_after: bool, zone: &TimeZone) -> String {
        let time = When::parse(text).unwrap().near(humantime::parse_rfc3339(limit).unwrap(), is_after, zone);
        time.map_or_else(|it| it.to_string(), |it| humantime::format_rfc3339(it).to_string())
    }

    fn central_europe() -> TimeZone {
        TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap()
    }

    #[test]
    fn each_form_names_the_time_that_an_operator_means() {
        let read = |text| read(text, "2027-01-08T12:00:00Z", false, &TimeZone::fixed(jiff::tz::offset(2)));
        assert_eq!(read("10min"), "2027-01-08T11:50:00Z");
        assert_eq!(read("13:59"), "2027-01-08T11:59:00Z");
        assert_eq!(read("14:02:30"), "2027-01-07T12:02:30Z");
        assert_eq!(read("2027-01-05 14:02"), "2027-01-05T12:02:00Z");
        assert_eq!(read("2027-01-05"), "2027-01-04T22:00:00Z");
        assert_eq!(read("2027-01-05T14:02:00Z"), "2027-01-05T14:02:00Z");
        assert!(["14", "1402", "25:00", "soon", "", "ü", "123ü"].iter().all(|it| When::parse(it).is_err()));
    }

    #[test]
    fn an_offset_or_a_zone_is_used() {
        let read = |text| read(text, "2027-01-08T12:00:00Z", false, &central_europe());
        assert_eq!(read("09:00-02:00"), "2027-01-08T11:00:00Z");
        assert_eq!(read("11:00Z"), "2027-01-08T11:00:00Z");
        assert_eq!(read("23:30+12:00"), "2027-01-08T11:30:00Z");
        assert_eq!(read("11:00[UTC]"), "2027-01-08T11:00:00Z");
        assert_eq!(read("2027-01-05 14:02[UTC]"), "2027-01-05T14:02:00Z");
        assert_eq!(read("2027-01-05 14:02+05:00"), "2027-01-05T09:02:00Z");
        assert!(["11:00[No/Where]", "2027-01-05 14:02+05:00[UTC]"].iter().all(|it| When::parse(it).is_err()));
    }

    #[test]
    fn days_may_have_23_or_25_hours() {
        let zone = &central_europe();
        assert_eq!(read("14:05", "2027-03-27T13:02:00Z", true, zone), "2027-03-27T13:05:00Z");
        assert_eq!(read("14:02", "2027-03-27T13:02:00Z", true, zone), "2027-03-27T13:02:00Z");
        assert_eq!(read("14:01", "2027-10-30T12:02:00Z", true, zone), "2027-10-31T13:01:00Z");
    }

    #[test]
    fn a_time_that_comes_twice_or_never_gets_the_nearest_or_an_error() {
        let zone = &central_europe();
        assert_eq!(read("02:30", "2027-10-31T09:00:00Z", false, zone), "2027-10-31T01:30:00Z");
        assert_eq!(read("02:30", "2027-10-31T01:00:00Z", false, zone), "2027-10-31T00:30:00Z");
        assert_eq!(read("02:10", "2027-10-31T00:50:00Z", true, zone), "2027-10-31T01:10:00Z");
        assert!(read("2027-10-31 02:30", "2027-12-01T00:00:00Z", false, zone).contains("comes twice"));
        assert!(read("2027-03-28 02:30", "2027-12-01T00:00:00Z", false, zone).contains("never comes"));
        assert!(read("02:30", "2027-03-28T09:00:00Z", false, zone).contains("never comes"));
        assert_eq!(read("02:30", "2027-03-27T23:30:00Z", false, zone), "2027-03-27T01:30:00Z");
    }
}
