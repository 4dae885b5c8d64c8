//! A page in headless Chromium, driven by the DevTools protocol over a pipe.

use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::{ChildStdout, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use lineside_testnet::{Namespace, PATIENCE, Process, mortal};
use serde_json::{Value, json};

/// It closes its browser when it is dropped.
pub struct Page {
    browser: Process,
    replies: BufReader<ChildStdout>,
    session: Option<Value>,
    calls: u64,
}

impl Page {
    /// Starts a browser on this host.
    pub fn blank(host: &Namespace) -> Self {
        // Its sandbox does not run as root, which the tests are.
        let script = "exec chromium-headless-shell --no-sandbox --disable-gpu --disable-dev-shm-usage --hide-scrollbars \
            --remote-debugging-pipe 3<&0 4>&1 >/dev/null 2>&1";
        let mut command = mortal("sh");
        let mut browser =
            host.spawn(command.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped())).unwrap();
        let replies = BufReader::new(browser.stdout.take().unwrap());
        let mut page = Self { browser, replies, session: None, calls: 0 };
        let target = page.call("Target.createTarget", json!({ "url": "about:blank" }))["targetId"].take();
        let attach = json!({ "targetId": target, "flatten": true });
        page.session = Some(page.call("Target.attachToTarget", attach)["sessionId"].take());
        let size = json!({ "width": 1500, "height": 646, "deviceScaleFactor": 1, "mobile": false });
        page.call("Emulation.setDeviceMetricsOverride", size);
        page
    }

    /// Begins to load an address.
    pub fn open(&mut self, url: &str) {
        self.call("Page.navigate", json!({ "url": url }));
    }

    /// It is null if the expression throws.
    pub fn evaluate(&mut self, expression: &str) -> Value {
        self.call("Runtime.evaluate", json!({ "expression": expression, "returnByValue": true }))["result"]["value"]
            .take()
    }

    /// Evaluates an expression until its value is wanted, and returns that.
    #[track_caller]
    pub fn until(&mut self, expression: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let started = Instant::now();
        loop {
            let value = self.evaluate(expression);
            if is_wanted(&value) {
                return value;
            }
            assert!(started.elapsed() < PATIENCE, "gave up waiting, at {value:#}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Waits for the button to have this label, and presses it.
    #[track_caller]
    pub fn press(&mut self, selector: &str, label: &str) {
        let script =
            format!("(it => it.textContent == {label:?} && !it.click())(document.querySelector({selector:?}))");
        self.until(&script, |pressed| pressed == true);
    }

    /// Saves what is shown, as a PNG file.
    pub fn photograph(&mut self, file: &Path) {
        let picture = self.call("Page.captureScreenshot", json!({}));
        std::fs::write(file, BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap()).unwrap();
    }

    fn call(&mut self, method: &str, parameters: Value) -> Value {
        self.calls += 1;
        let mut call = json!({ "id": self.calls, "method": method, "params": parameters });
        if let Some(session) = &self.session {
            call["sessionId"] = session.clone();
        }
        self.browser.stdin.as_mut().unwrap().write_all(format!("{call}\0").as_bytes()).unwrap();
        let messages = self.replies.by_ref().split(0).map(|it| serde_json::from_slice::<Value>(&it.unwrap()).unwrap());
        let mut reply = { messages }.find(|it| it["id"] == self.calls).expect("Chromium has ended; is it installed?");
        reply["result"].take()
    }
}

impl Drop for Page {
    /// At the end of its pipe it ends its own processes, and removes its files.
    fn drop(&mut self) {
        let _ = self.browser.wait();
    }
}
