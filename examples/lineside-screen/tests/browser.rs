//! The screen as a person sees it. The program and the browser share a network that has only a loopback interface.
//!
//! It leaves its pictures in `target/tmp`. The README's is `screen-killed.png`.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Stdio;

use lineside_browser::Page;
use lineside_testnet::{Namespace, mortal};
use serde_json::{Value, json};

/// All that the test looks at, from one moment. An area's look is judged by the colours that are really painted.
const SEEN: &str = r#"(() => {
    const all = (selector) => [...document.querySelectorAll(selector)];
    const isGrey = (colour) => (rgb => !rgb || Math.max(...rgb) - Math.min(...rgb) < 25)(colour.match(/\d+/g)?.slice(0, 3));
    const look = (box) => {
        const colours = [
            ...all(`.signal[data-box=${box}] circle`).map(it => getComputedStyle(it).fill),
            ...all(`.track.free[data-box=${box}], .track.occupied[data-box=${box}]`).map(it => getComputedStyle(it).stroke),
        ];
        return !colours.length ? "blank" : colours.every(isGrey) ? "grey" : colours.some(isGrey) ? "mixed" : "lit";
    };
    const boxes = ["ashby", "kingsmere", "eastwick"];
    return {
        verdict: all("[role=status]")[0].textContent,
        looks: boxes.map(look).join(" "),
        fixtures: ["track", "signal", "station"].map(kind => all(`svg .${kind}`).length),
        trains: boxes.map(box => all(`.train[data-box=${box}]`).map(it => it.textContent + it.style.transform)),
    };
})()"#;

#[track_caller]
fn see(page: &mut Page, looks: &str, verdict: &str) -> Value {
    page.until(SEEN, |seen| seen["looks"] == looks && seen["verdict"] == verdict)
}

/// Whenever the page calls itself complete, it must be.
#[track_caller]
fn see_all_live(page: &mut Page) -> Value {
    let seen = page.until(SEEN, |seen| seen["verdict"] == "Complete and live");
    assert_eq!((&seen["looks"], &seen["fixtures"]), (&json!("lit lit lit"), &json!([40, 40, 8])));
    seen
}

/// For longer than a frozen screen takes to turn grey.
#[track_caller]
fn see_the_trains_keep_moving(page: &mut Page) {
    let started = std::time::Instant::now();
    while started.elapsed().as_secs() < 2 {
        let before = see_all_live(page);
        page.until(SEEN, |seen| seen["trains"] != before["trains"]);
    }
}

#[test]
fn the_screen_is_whole_when_opened_in_mid_run_greys_what_is_stale_and_heals() {
    let picture = |name| Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("screen-{name}.png"));
    let host = Namespace::new().unwrap();
    let mut program = host.spawn(mortal(env!("CARGO_BIN_EXE_lineside-screen")).stdout(Stdio::piped())).unwrap();
    let greeting = BufReader::new(program.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let page = &mut Page::blank(&host);

    // The stations were put once, before this desk began.
    page.open(greeting.split(' ').nth(1).unwrap());
    let first = see_all_live(page);
    page.until(SEEN, |seen| seen["trains"] != first["trains"]);
    page.photograph(&picture("live"));

    page.press("#eastwick button", "Kill the box");
    let frozen = see(page, "lit lit grey", "Not live: Eastwick");
    assert_eq!(frozen["fixtures"], first["fixtures"], "what is stale is still shown");
    page.until(SEEN, |seen| seen["looks"] == frozen["looks"] && seen["trains"][1] != frozen["trains"][1]);
    page.photograph(&picture("killed"));

    page.press("#eastwick button", "Start it again");
    see_all_live(page);
    page.until(SEEN, |seen| seen["trains"][2] != frozen["trains"][2]);

    page.press("#cable", "Pull the desk's cable");
    let cut_off = see(page, "grey grey grey", "Not live: Ashby, Kingsmere, Eastwick");
    page.photograph(&picture("cut-off"));
    page.press("#cable", "Plug it back in");
    see_all_live(page);
    page.until(SEEN, |seen| seen["trains"] != cut_off["trains"]);

    // Either LAN carries the whole railway, and with both cut nothing does.
    page.press("#lan-a", "Cut LAN A");
    see_the_trains_keep_moving(page);
    page.press("#lan-b", "Cut LAN B");
    see(page, "grey grey grey", "Not live: Ashby, Kingsmere, Eastwick");
    page.press("#lan-a", "Mend LAN A");
    see_the_trains_keep_moving(page);
    page.press("#lan-b", "Mend LAN B");

    // Either member of a box carries its whole area.
    for (button, member) in [("#member-a", "A"), ("#member-b", "B")] {
        page.press(button, &format!("Kill members {member}"));
        see_the_trains_keep_moving(page);
        page.press(button, &format!("Start members {member}"));
        see_the_trains_keep_moving(page);
    }

    // A desk that never heard a box must not take the rest for the whole.
    page.press("#ashby button", "Kill the box");
    see(page, "grey lit lit", "Not live: Ashby");
    page.press("#new-desk", "Restart the desk");
    see(page, "blank lit lit", "Not live: Ashby");
    page.press("#ashby button", "Start it again");
    see_all_live(page);

    program.crash().unwrap();
    see(page, "grey grey grey", "The desk does not answer");
}

#[test]
fn a_site_that_points_its_own_name_at_this_host_cannot_press_the_buttons() {
    let host = Namespace::new().unwrap();
    let mut program = host.spawn(mortal(env!("CARGO_BIN_EXE_lineside-screen")).stdout(Stdio::piped())).unwrap();
    let greeting = BufReader::new(program.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let address = greeting.split('/').nth(2).unwrap();
    for (name, origin, code) in [
        ("evil.example:7447", "evil.example:7447", " 403 "),
        (address, "evil.example", " 403 "),
        (address, address, " 200 "),
    ] {
        let mut line = host.run(|| TcpStream::connect(address)).unwrap();
        write!(line, "POST /cut HTTP/1.1\r\nHost: {name}\r\nOrigin: http://{origin}\r\n\r\n").unwrap();
        let status = BufReader::new(line).lines().next().unwrap().unwrap();
        assert!(status.contains(code), "{name}: {status}");
    }
    let mut line = host.run(|| TcpStream::connect(address)).unwrap();
    write!(line, "GET / HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
    let mut headers = BufReader::new(line).lines().map(Result::unwrap).take_while(|it| !it.is_empty());
    assert!(headers.any(|it| it == "content-security-policy: frame-ancestors 'none'"), "another site can frame it");
}
