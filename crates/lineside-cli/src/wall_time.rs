//! Times of day as an operator types them.

use std::time::{Duration, SystemTime};

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Timestamp, Zoned};

const FORMS: &str =
    "give a length of time such as 10min, or a time such as 14:02, '2027-01-08 14:02' or 2027-01-08T14:02:00Z";

/// A length of time, or a time by the wall clock. One with no offset is in this host's zone.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum When {
    Length(Duration),
    Exact(Timestamp),
    Local(DateTime),
    OfDay(Time),
}

impl When {
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        let has_time = text.contains(':');
        None.or_else(|| humantime::parse_duration(text).ok().map(Self::Length))
            .or_else(|| text.parse().ok().filter(|_| has_time).map(Self::Exact))
            .or_else(|| text.parse().ok().filter(|_| text.contains('-')).map(Self::Local))
            .or_else(|| text.parse().ok().filter(|_| has_time).map(Self::OfDay))
            .ok_or(FORMS)
    }

    /// A length counts back from `latest`, and a time of day is the last such before that.
    pub fn before(self, latest: SystemTime) -> anyhow::Result<SystemTime> {
        self.before_in(latest, &TimeZone::system())
    }

    fn before_in(self, latest: SystemTime, zone: &TimeZone) -> anyhow::Result<SystemTime> {
        let today = Zoned::new(latest.try_into()?, zone.clone()).date();
        // In the hour that comes twice, the earlier leaves nothing out.
        let on = |date: Date, time: Time| {
            zone.to_ambiguous_timestamp(date.to_datetime(time)).earlier().map(SystemTime::from)
        };
        Ok(match self {
            Self::Length(length) => latest.checked_sub(length).unwrap_or(SystemTime::UNIX_EPOCH),
            Self::Exact(time) => time.into(),
            Self::Local(time) => on(time.date(), time.time())?,
            Self::OfDay(time) if on(today, time)? <= latest => on(today, time)?,
            Self::OfDay(time) => on(today.yesterday()?, time)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_names_the_time_that_an_operator_means() {
        let (now, zone) =
            (humantime::parse_rfc3339("2027-01-08T12:00:00Z").unwrap(), TimeZone::fixed(jiff::tz::offset(2)));
        let read =
            |text| humantime::format_rfc3339(When::parse(text).unwrap().before_in(now, &zone).unwrap()).to_string();
        assert_eq!(read("10min"), "2027-01-08T11:50:00Z");
        assert_eq!(read("13:59"), "2027-01-08T11:59:00Z");
        assert_eq!(read("14:02:30"), "2027-01-07T12:02:30Z");
        assert_eq!(read("2027-01-05 14:02"), "2027-01-05T12:02:00Z");
        assert_eq!(read("2027-01-05"), "2027-01-04T22:00:00Z");
        assert_eq!(read("2027-01-05T14:02:00Z"), "2027-01-05T14:02:00Z");
        assert!(["14", "1402", "25:00", "soon", ""].iter().all(|it| When::parse(it).is_err()));
    }
}
