# Another web site could restart the example screen's desk, by framing its page

Status: fixed

**How it showed.** By reading. The page starts a new desk as it loads, and nothing kept it out of another site's hidden frame. There a click could be steered onto any button, too.

**Cause.** The page's own requests are of the right origin and host, wherever it is shown.

**Fix.** Every answer says `frame-ancestors 'none'`.

**Test.** The end of `a_site_that_points_its_own_name_at_this_host_cannot_press_the_buttons` looks for that header. No browser was made to try.
