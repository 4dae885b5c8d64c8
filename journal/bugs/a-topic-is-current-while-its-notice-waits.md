# A topic of a shared stream passes for current while its `TooOld` notice waits

Status: fixed

**Found by:** `outside/finds/core/fuzz.py`, seed 913, on real processes.

**How it showed.** A slow application with a `max_age` was given a lag of 97 ms for a topic whose next message was 321 ms old.

**Cause.** One notice stands for the old messages of all of a stream's topics. When it was put back behind other streams' messages, only its first topic's date moved with it.

**Fix.** The dates of all the stream's topics move.

**Test.** `each_topic_of_a_stream_lags_by_a_notice_that_has_been_put_back`. Without the fix it got 16 ms for a lag of 500 (fake clock).

**Cost.** A pass over the stream's topics for each such notice in a bout.

## Other seeds, which showed no bug

The judge's complaints were read in one run of each, and one or two cases of each run were followed through the records. The judge is unchanged.

| Seed | Complaint | What the records show |
|---|---|---|
| 901, 908, 911 | `SILENT gap list`, `Overtaken live` | The list refused those topics until the life had closed or the subscription had ended. The desk was told `Refused`, and was owed nothing more |
| 9101 | `asked` | A paused desk rewound by 20 s, and got messages of 2.5 s from its socket. The judge allows only the window of 2 s and 0.4 more |
