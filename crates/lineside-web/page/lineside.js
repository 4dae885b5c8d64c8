// Follows `lineside web` from a page. docs/browsers.md describes what `draw` is given.

// A picture that cannot be shown to be younger than this is not live.
const STALE_AFTER_MS = 600;
// A connection that has been stale for this long is given up, and so is any backlog in it.
const GIVE_UP_AFTER_MS = 3000;
// A large picture may take this long to come.
const FIRST_FRAME_WITHIN_MS = 30000;
// The server's clock is read this often. A reading counts for less as it ages, as if the clocks drifted apart this fast.
const READ_CLOCK_EVERY_MS = 1000;
const MOST_DRIFT = 0.05;
const LOOK_EVERY_MS = 50;
const RECONNECT_AFTER_MS = 250;

// Calls `draw(view, events)` after each frame, and whenever the connection goes stale.
export function follow(draw, url = new URL("events", import.meta.url)) {
  const entries = new Map();
  const id = (topic, key) => `${topic} ${key}`;
  let standing = { is_complete: false, is_fresh: false, waiting_for: [] };
  // `clock` is the server's, and `atMs` the time of the latest frame by it. Both are undefined until a connection's first frame.
  let source, askedAt, clock, atMs, givesUpAt, isReadingClock = false, wasConnected = false, hasHadFrame = false;

  const isConnected = () => atMs !== undefined && performance.now() - (clock.offset + atMs) < STALE_AFTER_MS;
  const view = {
    get isConnected() { return isConnected(); },
    get isComplete() { return isConnected() && standing.is_complete; },
    get isLive() { return this.isComplete && standing.is_fresh; },
    get waitingFor() { return standing.waiting_for; },
    get size() { return entries.size; },
    get: (topic, key) => judged(entries.get(id(topic, key))),
    *entries() { for (const entry of entries.values()) yield judged(entry); },
  };

  function judged(entry) {
    return entry && !isConnected() ? { ...entry, is_live: false } : entry;
  }

  function show(events) {
    wasConnected = isConnected();
    draw(view, events);
  }

  function take({ opened_ms, clock: clockId, at_ms, is_whole, entries: changed, deleted, events, ...rest }) {
    if (opened_ms !== undefined) {
      clock = { id: clockId, offset: askedAt - opened_ms, readAt: askedAt };
      if (hasHadFrame) events.unshift({ event: "reconnected" });
      hasHadFrame = true;
    }
    // A frame cannot come from the future. If one seems to, the server's clock runs faster than ours.
    clock.offset = Math.min(clock.offset, performance.now() - at_ms);
    if (is_whole) entries.clear();
    for (const entry of changed) entries.set(id(entry.topic, entry.key), entry);
    for (const [topic, key] of deleted) entries.delete(id(topic, key));
    [standing, atMs] = [rest, at_ms];
    if (opened_ms !== undefined || isConnected()) givesUpAt = performance.now() + GIVE_UP_AFTER_MS;
    show(events);
  }

  // The server's clock is put on ours by taking a reading for the moment of our request, so ages err old. An answer that
  // was held up gives a worse offset than the last one, and is passed over.
  async function readClock() {
    const readAt = performance.now();
    const answer = await fetch(new URL("time", new URL(url, location.href)), { signal: AbortSignal.timeout(GIVE_UP_AFTER_MS) });
    const { clock: id, now_ms } = await answer.json();
    const offset = readAt - now_ms;
    if (clock && id === clock.id && offset > clock.offset - MOST_DRIFT * (readAt - clock.readAt)) clock = { id, offset, readAt };
  }

  function connect() {
    askedAt = performance.now();
    givesUpAt = askedAt + FIRST_FRAME_WITHIN_MS;
    source = new EventSource(url);
    source.onmessage = ({ data }) => take(JSON.parse(data));
    source.onerror = reconnect;
  }

  function reconnect() {
    source.close();
    source = clock = atMs = undefined;
    setTimeout(connect, RECONNECT_AFTER_MS);
    if (wasConnected) show([]);
  }

  connect();
  setInterval(() => {
    if (source && performance.now() > givesUpAt) reconnect();
    if (wasConnected && !isConnected()) show([]);
  }, LOOK_EVERY_MS);
  setInterval(() => {
    if (!clock || isReadingClock) return;
    isReadingClock = true;
    // If no answer comes, the last offset stands, and a connection that it makes stale is given up.
    readClock().catch(() => {}).finally(() => (isReadingClock = false));
  }, READ_CLOCK_EVERY_MS);
}
