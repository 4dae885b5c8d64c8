# Another origin's page can load the scripts of `--page` over a LAN

Status: fixed

**Found by:** an outside test of the clients, in Chromium.

**How it showed.** With `--listen` on a LAN address, a script was served to another origin's page, and ran there.

**Cause.** Browsers send `Sec-Fetch-Site` only to loopback and HTTPS, and a script's request has no `Origin`.

**Fix.** Answers carry `Cross-Origin-Resource-Policy: same-origin`, which the browser enforces. To refuse by `Referer` was rejected: a page can withhold that, and a proxy's differs from the `Host`.

**Test.** `another_origins_page_cannot_load_a_script_from_a_lan_address`.

**Cost.** None was seen.
