# Another web site could press the example screen's buttons

Status: fixed

**How it showed.** `lineside-screen` obeyed a request with `Host: evil.example`, which is what a page sends once it has pointed its own name at 127.0.0.1.

**Cause.** It relied on the browser to keep other origins from adding a header, and to the browser that page is of the same origin.

**Fix.** It answers only to `127.0.0.1` and `localhost`.

**Test.** `a_site_that_points_its_own_name_at_this_host_cannot_press_the_buttons`, in `lineside-screen`.

**Attacked by someone else:** by reading only. Other forms of `Host` are refused, but [a frame got round it](another-site-can-frame-the-screen.md).
