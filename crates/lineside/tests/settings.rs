//! Makes the reference of settings and their manual page from `Config`: its comments, and its defaults.

use std::path::Path;
use std::{env, fs};

use lineside::Config;

const SOURCE: &str = include_str!("../src/config.rs");

const INTRODUCTION: [&str; 3] = [
    "Settings come from the TOML file that `LINESIDE_CONFIG` names, or else from `/etc/lineside.toml` if it exists; \
     then from variables, so that `LINESIDE_WINDOW=30s` sets `window`; then from the program, or the command's `--set`. \
     An unknown key is an error, and so is an unknown `LINESIDE_*` variable, unless Kubernetes set it for a service. They are read when a program loads them, \
     so a change needs a restart.",
    "Durations are written like `\"500ms\"`, and sizes like `1024` or `\"32MiB\"`. A list is an array, or text with commas.",
    "The defaults are meant for real load, and most programs change nothing.",
];

struct Setting {
    key: &'static str,
    /// As it would be written in the file. Where there is none, the meaning says what happens instead.
    default: Option<String>,
    meaning: String,
}

/// The comment above the line of `SOURCE` that starts so, as one line.
fn comment_on(start: &str) -> String {
    let above: Vec<_> = SOURCE.lines().map(str::trim).take_while(|line| !line.starts_with(start)).collect();
    let nearest_first = above.iter().rev().filter(|line| !line.starts_with("#["));
    let mut lines: Vec<_> = nearest_first.map_while(|line| line.strip_prefix("/// ")).collect();
    assert!(!lines.is_empty(), "`{start}` has no comment");
    lines.reverse();
    lines.join(" ")
}

fn introduction() -> Vec<String> {
    INTRODUCTION.map(str::to_owned).into_iter().chain([comment_on("pub struct Config")]).collect()
}

fn settings() -> Vec<Setting> {
    let defaults = toml::Table::try_from(Config::default()).unwrap();
    let setting = |&key: &&'static str| {
        let default = defaults.get(key).filter(|value| !value.as_array().is_some_and(Vec::is_empty)).map(written);
        Setting { key, default, meaning: comment_on(&format!("pub {key}:")) }
    };
    Config::KEYS.iter().map(setting).collect()
}

fn written(value: &toml::Value) -> String {
    match value.as_integer() {
        Some(bytes @ 1..) if bytes % (1 << 30) == 0 => format!("\"{}GiB\"", bytes >> 30),
        Some(bytes @ 1..) if bytes % (1 << 20) == 0 => format!("\"{}MiB\"", bytes >> 20),
        _ => value.to_string(),
    }
}

fn assert_up_to_date(path: &str, made: &str) {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path);
    if env::var_os("UPDATE_SETTINGS").is_some() {
        fs::write(&file, made).unwrap();
    }
    assert!(fs::read_to_string(file).unwrap() == made, "{path} is out of date: run `make settings`");
}

#[test]
fn the_reference_is_up_to_date() {
    let mut page = "<!-- Made from crates/lineside/src/config.rs by `make settings`. -->\n\n# Settings\n\n".to_owned();
    page += &introduction().join("\n\n");
    page += " [requirements.md](requirements.md#sizing) says how to size them.\n\n";
    page += "| Setting | Default | Meaning |\n|---|---|---|\n";
    for Setting { key, default, meaning } in settings() {
        let default = default.map(|it| format!("`{it}`")).unwrap_or_default();
        page += &format!("| `{key}` | {default} | {meaning} |\n");
    }
    assert_up_to_date("docs/settings.md", &page);
}

/// What is between backticks becomes bold.
fn roff(text: &str) -> String {
    let styled = |(index, part): (usize, &str)| match index % 2 {
        0 => part.to_owned(),
        _ => format!("\\fB{}\\fR", part.replace('-', "\\-")),
    };
    text.split('`').enumerate().map(styled).collect()
}

#[test]
fn the_manual_page_is_up_to_date() {
    let mut page = r#".\" Made from crates/lineside/src/config.rs by `make settings`.
.TH LINESIDE.TOML 5 "" "lineside @VERSION@"
.SH NAME
lineside.toml \- settings for every program that uses Lineside
.SH DESCRIPTION
"#
    .to_owned();
    page += &roff(&introduction().join("\n.PP\n"));
    page += "\n.SH SETTINGS\n";
    for Setting { key, default, meaning } in settings() {
        let default = default.map(|it| format!(" = {it}")).unwrap_or_default();
        page += &roff(&format!(".TP\n`{key}`{default}\n{meaning}\n"));
    }
    page += ".SH SEE ALSO\n.BR lineside (1),\n.BR lineside (3)\n";
    assert_up_to_date("packaging/lineside.toml.5", &page);
}
