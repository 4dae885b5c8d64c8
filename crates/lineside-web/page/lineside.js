// Follows `lineside web` from a page. docs/browsers.md describes what `draw` is given.

// A picture that cannot be shown to be younger than this is not live.
const STALE_AFTER_MS = 600;
// A connection that has been stale for this long is given up, and so is any backlog in it.
const GIVE_UP_AFTER_MS = 3000;
// A large picture may take this long to come.
const FIRST_FRAME_WITHIN_MS = 30000;
const LOOK_EVERY_MS = 50;
const RECONNECT_AFTER_MS = 250;

// Calls `draw(view, events)` after each frame, and whenever the connection goes stale.
export function follow(draw, url = new URL("events", import.meta.url)) {
  const entries = new Map();
  const id = (topic, key) => `${topic} ${key}`;
  let standing = { is_complete: false, is_fresh: false, waiting_for: [] };
  // The server's clock is put on ours by taking its first reading for the moment of our request, so ages err old.
  let source, askedAt, offset, trueAt, wasConnected = false, hasHadFrame = false;

  const isConnected = () => trueAt !== undefined && performance.now() - trueAt < STALE_AFTER_MS;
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

  function take({ opened_ms, at_ms, is_whole, entries: changed, deleted, events, ...rest }) {
    if (opened_ms !== undefined) {
      offset = askedAt - opened_ms;
      if (hasHadFrame) events.unshift({ event: "reconnected" });
      hasHadFrame = true;
    }
    // A frame cannot come from the future. If one seems to, the server's clock runs faster than ours.
    offset = Math.min(offset, performance.now() - at_ms);
    if (is_whole) entries.clear();
    for (const entry of changed) entries.set(id(entry.topic, entry.key), entry);
    for (const [topic, key] of deleted) entries.delete(id(topic, key));
    [standing, trueAt] = [rest, offset + at_ms];
    show(events);
  }

  function connect() {
    askedAt = performance.now();
    source = new EventSource(url);
    source.onmessage = ({ data }) => take(JSON.parse(data));
    source.onerror = reconnect;
  }

  function reconnect() {
    source.close();
    source = trueAt = undefined;
    setTimeout(connect, RECONNECT_AFTER_MS);
    if (wasConnected) show([]);
  }

  connect();
  setInterval(() => {
    const givenUpAt = trueAt === undefined ? askedAt + FIRST_FRAME_WITHIN_MS : trueAt + GIVE_UP_AFTER_MS;
    if (source && performance.now() > givenUpAt) reconnect();
    if (wasConnected && !isConnected()) show([]);
  }, LOOK_EVERY_MS);
}
