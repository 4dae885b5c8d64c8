/* Lineside: publish and subscribe over reliable IP multicast, with no broker. Link with -llineside.
 *
 * Errors     A call returns LINESIDE_OK or a negative status, and lineside_last_error() then says why.
 *            NULL is refused with LINESIDE_BAD_ARGUMENT, except where a function allows it.
 * Ownership  The library copies what it is given. Each handle is released by its own _free or _close function.
 * Threads    Threads may share a publisher, a map, a caller or a server. A subscriber, a watcher or a config is for
 *            one thread at a time.
 *            A handle must not be used while or after it is released. In the child of a fork(), open another:
 *            an inherited publisher gives LINESIDE_SYSTEM_ERROR.
 * Events     Later versions add kinds of event and of update, so pass over any that you do not know.
 * Warnings   go to standard error, unless lineside_on_warning() says otherwise. */

#ifndef LINESIDE_H
#define LINESIDE_H

/* Generated from crates/lineside-c by `make header`. Do not edit. */

#include <inttypes.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/**
 * Prints an epoch as every other language and the command do: printf("%" LINESIDE_PRI_EPOCH, event.epoch).
 */
#define LINESIDE_PRI_EPOCH "016" PRIx64

/**
 * The longest message, in bytes.
 */
#define LINESIDE_MAX_MESSAGE_BYTES 1048576

/**
 * The longest request, and the longest reply, in bytes.
 */
#define LINESIDE_MAX_REQUEST_BYTES 65536

/**
 * The outcome of a call.
 */
typedef enum lineside_status {
    LINESIDE_OK = 0,
    /**
     * A null pointer, a string that is not UTF-8, a malformed topic or name, or an id that does not exist.
     */
    LINESIDE_BAD_ARGUMENT = -1,
    /**
     * A setting is unknown or has a bad value, its file cannot be read, or the interface does not exist.
     */
    LINESIDE_BAD_SETTING = -2,
    /**
     * The message is longer than LINESIDE_MAX_MESSAGE_BYTES, or a value longer than the room for it.
     */
    LINESIDE_TOO_LARGE = -3,
    /**
     * The window has reached `window_bytes` or a memory limit. There will be room again as old messages leave it.
     */
    LINESIDE_WINDOW_FULL = -4,
    /**
     * A system call failed, a publisher cannot send or its server has closed, or the handle is from before a fork: close it, and open another.
     */
    LINESIDE_SYSTEM_ERROR = -5,
    /**
     * A bug in the library. Release the handle.
     */
    LINESIDE_INTERNAL_ERROR = -6,
    /**
     * The publisher's state would outgrow `state_bytes`. Nothing has changed.
     */
    LINESIDE_STATE_FULL = -7,
    /**
     * The key has no value.
     */
    LINESIDE_NOT_FOUND = -8,
    /**
     * The publisher has yet to send its earlier messages, and the call was not to wait. Try again shortly.
     */
    LINESIDE_BUSY = -9,
} lineside_status;

/**
 * What came of a request.
 */
typedef enum lineside_answer_kind {
    /**
     * An application may have been handed it, once, and may still be acting on it. None will be handed it from now on.
     */
    LINESIDE_ANSWER_UNKNOWN = 0,
    /**
     * A server's application was handed it, once, and replied.
     */
    LINESIDE_ANSWER_REPLY = 1,
    /**
     * No application was handed it, or ever will be. It is safe to send again.
     */
    LINESIDE_ANSWER_NOT_DELIVERED = 2,
} lineside_answer_kind;

/**
 * How live the picture of a topic is.
 */
typedef enum lineside_freshness {
    /**
     * No publisher is known to have such a topic, or it is not subscribed to. The lag is UINT64_MAX.
     */
    LINESIDE_IS_UNKNOWN = 0,
    LINESIDE_IS_CURRENT = 1,
    /**
     * The lag is `behind_after` or more.
     */
    LINESIDE_IS_BEHIND = 2,
} lineside_freshness;

/**
 * Sends requests. It is no publisher, and nobody notices its death. Threads may share it.
 */
typedef struct lineside_caller lineside_caller;

/**
 * Settings for opening publishers and subscribers.
 */
typedef struct lineside_config lineside_config;

/**
 * A subscriber that can stop, and go on later from where it was. It is for one thread at a time.
 */
typedef struct lineside_durable_subscriber lineside_durable_subscriber;

/**
 * The present state of the topics that it watches, kept up by a thread of its own. Threads and handlers may share it.
 */
typedef struct lineside_map lineside_map;

/**
 * A publisher, with a background thread that sends heartbeats and repairs.
 */
typedef struct lineside_publisher lineside_publisher;

/**
 * Takes the requests for some topics. Threads may share it.
 */
typedef struct lineside_server lineside_server;

/**
 * A subscriber. A thread of its own reads on between polls. In the child of a fork its calls fail.
 */
typedef struct lineside_subscriber lineside_subscriber;

/**
 * Gives the present state of the topics that it watches, then every change. A thread reads on between polls.
 */
typedef struct lineside_watcher lineside_watcher;

/**
 * What an event says. Later versions add kinds, so pass over any that you do not know.
 */
typedef uint32_t lineside_event_kind;

/**
 * Why messages were lost, a subscriber is deaf, or a path is down. Later versions add causes.
 */
typedef uint32_t lineside_cause;

/**
 * UTF-8 text. It does NOT end in a zero: print it with "%.*s".
 */
typedef struct lineside_text {
    const char *data;
    size_t size;
} lineside_text;

/**
 * A message or a notice. Fields that do not apply are zero or empty; no pointer is NULL. Later versions
 * add fields at the end, which programs that were built earlier never see.
 */
typedef struct lineside_event {
    lineside_event_kind kind;
    lineside_cause cause;
    struct lineside_text publisher;
    uint64_t epoch;
    /**
     * For a message or a loss.
     */
    struct lineside_text stream;
    /**
     * A message's number in its stream, from 1, or the first number lost.
     */
    uint64_t seq;
    /**
     * The last number lost, or UINT64_MAX if nobody can know: everything from `seq` on may be lost.
     */
    uint64_t last_seq;
    /**
     * For a message, LINESIDE_RETIRED, LINESIDE_BEHIND or LINESIDE_CURRENT.
     * A loss that has one means only that topic's messages.
     */
    struct lineside_text topic;
    /**
     * Together with `epoch` this identifies the topic, so it makes a cheap key for a cache.
     */
    uint32_t topic_id;
    const uint8_t *payload;
    size_t payload_size;
    /**
     * When a message was published, by this host's CLOCK_BOOTTIME. lineside_age_ns() turns it into an age.
     */
    int64_t published_ns;
    /**
     * For LINESIDE_BEHIND or LINESIDE_BLACKOUT.
     */
    uint64_t lag_ns;
    /**
     * For LINESIDE_PATH_DOWN or LINESIDE_PATH_UP: one of the setting `interfaces`.
     */
    struct lineside_text interface_name;
    /**
     * For LINESIDE_REFUSED: the publisher's address.
     */
    struct lineside_text host;
} lineside_event;

/**
 * How far a publisher's history has got. A plain publisher's positions count the messages, changes and retirements of
 * its epoch, from 1. A member's are its numbers.
 */
typedef struct lineside_history_progress {
    /**
     * The position of the last that was published.
     */
    uint64_t published;
    /**
     * Everything up to this position survives a loss of power. It never passes one that was dropped.
     */
    uint64_t on_disk;
    /**
     * How many positions are waiting for the disk.
     */
    uint64_t waiting;
    /**
     * How many have been dropped from the history, because the disk was too slow or full for too long.
     */
    uint64_t dropped;
} lineside_history_progress;

/**
 * How far a watch can be trusted at this moment.
 */
typedef struct lineside_watch_status {
    /**
     * As between LINESIDE_SYNCED and LINESIDE_UNSYNCED.
     */
    bool is_complete;
    /**
     * No stream of it lags by `behind_after` or more.
     */
    bool is_fresh;
    uint64_t lag_ns;
    /**
     * The publishers that keep it from being complete, with spaces between. It ends in a zero, and may be cut short.
     */
    char waiting_for[256];
} lineside_watch_status;

/**
 * One publisher's value for a key.
 */
typedef struct lineside_entry {
    struct lineside_text publisher;
    struct lineside_text topic;
    struct lineside_text key;
    const uint8_t *value;
    size_t value_size;
    /**
     * Its stream is in step and fresh, and it is not disputed.
     */
    bool is_live;
    /**
     * Another publisher of the topic has another value for the key, or has deleted it, and is live or spoke later.
     */
    bool is_disputed;
} lineside_entry;

/**
 * The entry, and what it points to, last until the handler returns.
 */
typedef void (*lineside_entry_handler)(void *context, const struct lineside_entry *entry);

/**
 * What an update says. Later versions add kinds, so pass over any that you do not know.
 */
typedef uint32_t lineside_update_kind;

/**
 * The next thing to do to a picture of the state. File keys under `publisher` and `topic`, not under `epoch`: after a
 * restart you are told only the differences. Fields that do not apply are zero or empty; no pointer is NULL.
 */
typedef struct lineside_update {
    lineside_update_kind kind;
    lineside_cause cause;
    uint64_t watch_id;
    struct lineside_text publisher;
    uint64_t epoch;
    struct lineside_text topic;
    struct lineside_text key;
    const uint8_t *value;
    size_t value_size;
    uint64_t seq;
    const struct lineside_text *publishers;
    size_t publisher_count;
    struct lineside_text host;
    struct lineside_text interface_name;
} lineside_update;

/**
 * The update, and what it points to, last until the handler returns.
 */
typedef void (*lineside_update_handler)(void *context, const struct lineside_update *update);

/**
 * One message of a batch.
 */
typedef struct lineside_outgoing {
    uint32_t topic_id;
    const void *payload;
    size_t payload_size;
} lineside_outgoing;

/**
 * One counter. Its name and help last for ever.
 */
typedef struct lineside_counter {
    struct lineside_text name;
    struct lineside_text help;
    uint64_t value;
    /**
     * 1 if the value may go down as well as up.
     */
    uint8_t is_gauge;
} lineside_counter;

/**
 * Whether the desks got a publisher's messages, by their own reports. A desk that never reached the publisher cannot be
 * counted, so compare `confirmed` with the number that you expect.
 */
typedef struct lineside_receipt {
    /**
     * Desks that received every message that they were owed.
     */
    uint32_t confirmed;
    /**
     * Desks that gave up on some, with a loss notice.
     */
    uint32_t lost;
    /**
     * Desks that said neither. They may have crashed, or be paused, cut off or still catching up.
     */
    uint32_t unheard;
} lineside_receipt;

/**
 * The answer to a request. Only the library makes one, and what it points to lasts until lineside_answer_free().
 */
typedef struct lineside_answer {
    enum lineside_answer_kind kind;
    /**
     * Why it was not delivered: "no_server", "busy", "expired", "ambiguous" or "forbidden". Otherwise it is empty.
     */
    struct lineside_text reason;
    /**
     * The reply.
     */
    const void *payload;
    size_t payload_size;
    /**
     * Who replied.
     */
    struct lineside_text publisher;
    uint64_t epoch;
} lineside_answer;

/**
 * A request that has been handed over. Only the library makes one, and what it points to lasts until
 * lineside_request_free().
 */
typedef struct lineside_request {
    struct lineside_text topic;
    const void *payload;
    size_t payload_size;
    /**
     * The caller's address and port, such as "192.0.2.7:40112".
     */
    struct lineside_text caller;
} lineside_request;

/**
 * Takes an event from lineside_poll_each(), with the `context` that was given there.
 */
typedef void (*lineside_event_handler)(void *context, const struct lineside_event *event);

/**
 * Takes one warning, which lasts only for the call. It may be called from any thread, and must not call the library.
 */
typedef void (*lineside_warning_handler)(void *context, const char *warning);

/**
 * The first kind of event: a whole message, in its stream's order.
 */
#define LINESIDE_MESSAGE 1

/**
 * Messages `seq` to `last_seq` of `stream` are lost, or with no end may be. ">" is for topics never named here.
 */
#define LINESIDE_LOSS 2

/**
 * A publisher has been found, or has restarted. This comes before the epoch's first message.
 */
#define LINESIDE_NEW_EPOCH 3

/**
 * The publisher cannot be heard, so what it last said may be stale.
 */
#define LINESIDE_SILENT 4

/**
 * A silent publisher can be heard again.
 */
#define LINESIDE_BACK 5

/**
 * The publisher has closed, and all it sent is accounted for.
 */
#define LINESIDE_CLOSED 6

/**
 * Two live processes use this publisher's name. Their epochs tell their messages apart.
 */
#define LINESIDE_NAME_CONFLICT 7

/**
 * Your picture of `topic` may be stale: it is complete only up to `lag_ns` ago, which is `behind_after` or more. The
 * topic ">" stands for any. This and the next three kinds name no publisher, and overtake waiting messages.
 */
#define LINESIDE_BEHIND 8

/**
 * `topic` is no longer behind. Every topic begins so.
 */
#define LINESIDE_CURRENT 9

/**
 * No publisher at all has been heard for half a second, for the reason in `cause`.
 */
#define LINESIDE_DEAF 10

/**
 * A deaf subscriber hears a publisher.
 */
#define LINESIDE_HEARING 11

/**
 * The publisher's multicast does not arrive, or its long datagrams do not, so it sends copies. This is the slow path.
 */
#define LINESIDE_UNICAST 12

/**
 * Its multicast does not arrive, and its `unicast_budget` is spent. Nothing comes until either changes.
 */
#define LINESIDE_OVER_BUDGET 13

/**
 * It is heard by multicast again, after either of those two.
 */
#define LINESIDE_MULTICAST 14

/**
 * A spell of `lag_ns` has ended through which no known publisher lived. The bus may have been empty. But if this
 * subscriber was cut off, a publisher that came and went meanwhile is lost, and no LINESIDE_LOSS can name it.
 */
#define LINESIDE_BLACKOUT 15

/**
 * The publisher speaks another wire format, so nothing of it is delivered, and ">" is behind while it is heard.
 */
#define LINESIDE_OTHER_FORMAT 16

/**
 * The LAN of `interface_name` no longer joins this subscriber and the publisher well, for the reason in `cause`. Nothing is
 * lost while the other does. This and the next kind overtake waiting messages.
 */
#define LINESIDE_PATH_DOWN 17

/**
 * That path works again.
 */
#define LINESIDE_PATH_UP 18

/**
 * The publisher, a member of a feed, is no longer live. Another keeps the feed current.
 */
#define LINESIDE_SPARE_LOST 19

/**
 * A member of that name is live again.
 */
#define LINESIDE_SPARE_BACK 20

/**
 * The publisher's message `seq` of `topic` differs from another member's, which came first and was delivered.
 */
#define LINESIDE_DISAGREEMENT 21

/**
 * `publishers_file` does not let the publisher, at `host`, publish `topic`. Nothing of such topics is delivered. This
 * comes once for a name and host, and overtakes waiting messages.
 */
#define LINESIDE_REFUSED 22

/**
 * The publisher has retired `topic`, and each of its messages has been delivered or reported lost. From a feed with
 * members, `seq` is the retirement's number.
 */
#define LINESIDE_RETIRED 23

/**
 * The event has no cause to give.
 */
#define LINESIDE_CAUSE_NONE 0

/**
 * The messages left the publisher's window before they could be repaired.
 */
#define LINESIDE_CAUSE_EXPIRED 1

/**
 * The publisher has gone, and its window with it.
 */
#define LINESIDE_CAUSE_PUBLISHER_GONE 2

/**
 * Nothing is heard, or no publisher that answers.
 */
#define LINESIDE_CAUSE_NO_PUBLISHER 3

/**
 * Only traffic under another key is heard. To have no key is to have another.
 */
#define LINESIDE_CAUSE_OTHER_KEY 4

/**
 * A rewind asked for the messages after their stream had delivered later ones, or a frozen clock made their
 * subscription begin late.
 */
#define LINESIDE_CAUSE_OVERTAKEN 5

/**
 * Over a tenth of the publisher's datagrams do not arrive by the path. The way out may have failed too.
 */
#define LINESIDE_CAUSE_INBOUND 6

/**
 * Over a tenth of this subscriber's datagrams do not reach the publisher by the path.
 */
#define LINESIDE_CAUSE_OUTBOUND 7

/**
 * The path is more than 10 ms slower than the other.
 */
#define LINESIDE_CAUSE_LAG 8

/**
 * No member of the feed has published these numbers.
 */
#define LINESIDE_CAUSE_NO_MEMBER 9

/**
 * `publishers_file` has changed: the publisher may no longer publish these, or was refused them before it was let in.
 */
#define LINESIDE_CAUSE_REFUSED 10

/**
 * The messages could not be shown to be within the subscription's `max_age_ns`. Ages err old.
 */
#define LINESIDE_CAUSE_TOO_OLD 11

/**
 * A watched topic has been retired. Its keys are deleted next.
 */
#define LINESIDE_CAUSE_RETIRED 12

/**
 * The topic's last subscription ended while it was behind. The notice is open, and names what was still to come.
 */
#define LINESIDE_CAUSE_UNSUBSCRIBED 13

/**
 * The stream cannot be shown to be within a window of the present. The notice is open, and the stream goes on from there.
 */
#define LINESIDE_CAUSE_OVERDUE 14

/**
 * The subscriber had lost messages for a whole window and could not catch up, so it has given up its backlog.
 */
#define LINESIDE_CAUSE_OVERLOADED 15

/**
 * `key` has `value`. `seq` is the change's number, or 0 if this is one step of several to a whole state.
 */
#define LINESIDE_PUT 1

/**
 * `key` is gone. `seq` is as for a put.
 */
#define LINESIDE_DELETE 2

/**
 * The stream's updates add up to exactly what its publisher had after change `seq`. Each numbered one keeps it so.
 */
#define LINESIDE_IN_STEP 3

/**
 * Changes were missed, for the reason in `cause`. The differences will follow, and then LINESIDE_IN_STEP.
 */
#define LINESIDE_OUT_OF_DATE 4

/**
 * The stream is no more, and its keys have been deleted.
 */
#define LINESIDE_REMOVED 5

/**
 * The stream cannot be shown to be within `behind_after` of the present.
 */
#define LINESIDE_STALE 6

/**
 * It can again. Every stream begins so.
 */
#define LINESIDE_FRESH 7

/**
 * Every stream of the watch is in step, and `publishers` are all that it covers.
 */
#define LINESIDE_SYNCED 8

/**
 * That no longer holds.
 */
#define LINESIDE_UNSYNCED 9

/**
 * `publisher`, which the watch may need, speaks another wire format, so none of its keys can be had.
 */
#define LINESIDE_UNREADABLE 10

/**
 * `publisher`, a member of one of the watch's feeds, is no longer live. Another is.
 */
#define LINESIDE_MEMBER_LOST 11

/**
 * A member of that name is live again.
 */
#define LINESIDE_MEMBER_BACK 12

/**
 * After change `seq`, the member `publisher` had other keys on `topic` than another member.
 */
#define LINESIDE_MEMBER_DIFFERS 13

/**
 * `publishers_file` does not let `publisher`, at `host`, publish `topic`. It is told once.
 */
#define LINESIDE_OFFENDER 14

/**
 * The LAN of `interface_name` no longer joins this desk and `publisher` well, for the reason in `cause`.
 */
#define LINESIDE_LAN_DOWN 15

/**
 * That path works again.
 */
#define LINESIDE_LAN_UP 16

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

/**
 * The library's version, such as "0.1.0".
 */
const char *lineside_version(void);

/**
 * Reads a TOML file and then the LINESIDE_* variables. If `path` is NULL, the file is the one named by
 * LINESIDE_CONFIG, or /etc/lineside.toml if it exists.
 */
enum lineside_status lineside_config_load(const char *path, struct lineside_config **config);

/**
 * Changes one setting, as in lineside_config_set(config, "window", "30s").
 */
enum lineside_status lineside_config_set(struct lineside_config *config, const char *key, const char *value);

/**
 * Releases settings. What was opened with them is not affected. NULL is allowed.
 */
void lineside_config_free(struct lineside_config *config);

/**
 * How long ago a message was published, as of this call. It errs old, by a millisecond and the network's delay, and
 * trusts no wall clock. It works for a copy of the event, at any later time. It is 0 for a notice or NULL.
 */
uint64_t lineside_age_ns(const struct lineside_event *event);

/**
 * A kind of event in words, such as "behind". The string is never NULL, and lasts for ever.
 */
const char *lineside_kind_name(lineside_event_kind kind);

/**
 * For a publisher with a `history_dir`: waits up to `timeout_ns` until all that it has published is on disk, and says
 * how far that has got. With a timeout of 0 it only looks.
 */
enum lineside_status lineside_sync_history(const struct lineside_publisher *publisher,
                                           int64_t timeout_ns,
                                           struct lineside_history_progress *progress);

/**
 * Subscribes to `pattern_count` patterns, from a place in the past. Each message after that comes once and in order, out
 * of the publishers' histories and then live, or is named in a LINESIDE_LOSS. The place is the first of these:
 *
 * - the bookmark in `bookmark_file`, unless that is NULL or does not exist;
 * - `bookmark`, as lineside_durable_bookmark() gave it, unless that is NULL;
 * - `since_ns`, in nanoseconds since 1970, unless that is 0;
 * - now.
 *
 * A `bookmark_file` is written at once. A bookmark must be of the same patterns. A NULL `config` stands for
 * lineside_config_load(NULL, ...).
 */
enum lineside_status lineside_durable_open(const struct lineside_config *config,
                                           const char *const *patterns,
                                           size_t pattern_count,
                                           const char *bookmark_file,
                                           const char *bookmark,
                                           uint64_t since_ns,
                                           struct lineside_durable_subscriber **subscriber);

/**
 * What lineside_durable_next() calls. Use it directly only from another language, with the size of your own lineside_event.
 */
enum lineside_status lineside_durable_next_sized(struct lineside_durable_subscriber *subscriber,
                                                 struct lineside_event *event,
                                                 size_t event_size,
                                                 int64_t timeout_ns,
                                                 size_t *count);

/**
 * Gives the place just after the last event, as one line of text. Store it together with whatever the events have changed,
 * and each message then takes effect exactly once. It lasts until this is next called, or the subscriber is closed.
 */
enum lineside_status lineside_durable_bookmark(struct lineside_durable_subscriber *subscriber,
                                               const char **bookmark);

/**
 * Replaces the bookmark in `bookmark_file`, and waits for the disk. After a crash, the events since the last call come again.
 */
enum lineside_status lineside_durable_save(const struct lineside_durable_subscriber *subscriber);

/**
 * Leaves the bus and releases the subscriber. It saves nothing. NULL is allowed.
 */
void lineside_durable_close(struct lineside_durable_subscriber *subscriber);

/**
 * Joins the bus, and starts the thread. A NULL `config` stands for lineside_config_load(NULL, ...).
 */
enum lineside_status lineside_map_open(const struct lineside_config *config, struct lineside_map **map);

/**
 * As lineside_watch().
 */
enum lineside_status lineside_map_watch(const struct lineside_map *map,
                                        const char *pattern,
                                        const char *const *expected,
                                        size_t expected_count,
                                        uint64_t *watch_id);

/**
 * As lineside_unwatch().
 */
enum lineside_status lineside_map_unwatch(const struct lineside_map *map, uint64_t watch_id);

/**
 * As lineside_watcher_forget().
 */
enum lineside_status lineside_map_forget(const struct lineside_map *map, const char *publisher);

/**
 * Says whether a watch is complete and fresh, after waiting up to `timeout_ns` for it to be complete (for ever, if
 * that is negative). A signal does not end the wait.
 */
enum lineside_status lineside_map_status(const struct lineside_map *map,
                                         uint64_t watch_id,
                                         int64_t timeout_ns,
                                         struct lineside_watch_status *status);

/**
 * Copies a key's value, and sets `size`. It gives LINESIDE_NOT_FOUND if the map has none, and LINESIDE_TOO_LARGE if
 * `size` is over `capacity`. Of several publishers' values it is that of the one which changed it first, for as
 * long as that is live. While they differ `is_live` is false, and lineside_map_entries() gives each.
 */
enum lineside_status lineside_map_get(const struct lineside_map *map,
                                      const char *topic,
                                      const char *key,
                                      void *value,
                                      size_t capacity,
                                      size_t *size,
                                      bool *is_live);

/**
 * Calls `handler` with every value on the watched topics that match, all from one moment.
 */
enum lineside_status lineside_map_entries(const struct lineside_map *map,
                                          const char *pattern,
                                          lineside_entry_handler handler,
                                          void *context);

/**
 * Calls `handler` with what has changed since the last call, and only the latest value of each key, so that a slow
 * screen stays current. It waits for any as lineside_map_status() does. The picture is exact at LINESIDE_IN_STEP.
 */
enum lineside_status lineside_map_changes(const struct lineside_map *map,
                                          int64_t timeout_ns,
                                          lineside_update_handler handler,
                                          void *context);

/**
 * Leaves the bus and releases the map. NULL is allowed.
 */
void lineside_map_close(struct lineside_map *map);

/**
 * Like lineside_publisher_open(), for a program that will publish, or call lineside_alive(), at least every
 * `alive_within_ns`: from 100 ms to a day. Its topics are stale whenever it has not. `member` must be NULL: a member of a
 * feed needs a run, and so lineside_publisher_open_member().
 */
enum lineside_status lineside_publisher_open_as(const struct lineside_config *config,
                                                const char *name,
                                                const char *member,
                                                uint64_t alive_within_ns,
                                                struct lineside_publisher **publisher);

/**
 * Opens the member `member` of the feed `feed`. It must use the calls that end in _numbered, and call lineside_alive()
 * whenever it is level with its source, at least every `alive_within_ns`. Publishing does not count, since that may be
 * of a backlog. `run` is at least 1, and is the same at all members. It must rise whenever the source's numbers begin
 * again, its log is rewritten, or the program changes what it publishes.
 */
enum lineside_status lineside_publisher_open_member(const struct lineside_config *config,
                                                    const char *feed,
                                                    const char *member,
                                                    uint64_t run,
                                                    uint64_t alive_within_ns,
                                                    struct lineside_publisher **publisher);

/**
 * For a member: its source has nothing to publish from the last number up to and including this one.
 */
enum lineside_status lineside_skip_to(const struct lineside_publisher *publisher, uint64_t number);

/**
 * For a member: it reads on from the event after this number, and knows nothing of any that it has passed over. It
 * vouches for nothing until this call, or its first number, has given it a position.
 */
enum lineside_status lineside_resume_after(const struct lineside_publisher *publisher, uint64_t number);

/**
 * For a member: its run has no more events. Close it afterwards. A close alone says only that this member is leaving.
 */
enum lineside_status lineside_finish(const struct lineside_publisher *publisher);

/**
 * lineside_retire() for a member of a feed, with the number that every member gives it.
 */
enum lineside_status lineside_retire_numbered(const struct lineside_publisher *publisher,
                                              uint32_t topic_id,
                                              uint64_t number);

/**
 * Says that the program is running, and has published all that its source has given it. Call it from the thread that
 * reads the source.
 */
enum lineside_status lineside_alive(const struct lineside_publisher *publisher);

/**
 * Makes its topics stale at once, until it next calls lineside_alive() or, if it is no member, publishes.
 */
enum lineside_status lineside_source_gone(const struct lineside_publisher *publisher);

/**
 * lineside_publish() for a member of a feed, with the number that every member gives it. Numbers are one sequence for
 * all the feed's topics.
 */
enum lineside_status lineside_publish_numbered(const struct lineside_publisher *publisher,
                                               uint32_t topic_id,
                                               uint64_t number,
                                               const void *payload,
                                               size_t payload_size);

/**
 * lineside_try_publish() for a member of a feed, with the number that every member gives it.
 */
enum lineside_status lineside_try_publish_numbered(const struct lineside_publisher *publisher,
                                                   uint32_t topic_id,
                                                   uint64_t number,
                                                   const void *payload,
                                                   size_t payload_size);

/**
 * lineside_put() for a member of a feed, with the number that every member gives it. Changes before
 * lineside_mark_complete() load the state, and all have the number of the last event that it reflects.
 */
enum lineside_status lineside_put_numbered(const struct lineside_publisher *publisher,
                                           uint32_t topic_id,
                                           uint64_t number,
                                           const char *key,
                                           const void *value,
                                           size_t value_size);

/**
 * lineside_try_put() for a member of a feed, with the number that every member gives it.
 */
enum lineside_status lineside_try_put_numbered(const struct lineside_publisher *publisher,
                                               uint32_t topic_id,
                                               uint64_t number,
                                               const char *key,
                                               const void *value,
                                               size_t value_size);

/**
 * lineside_delete() for a member of a feed, with the number that every member gives it.
 */
enum lineside_status lineside_delete_numbered(const struct lineside_publisher *publisher,
                                              uint32_t topic_id,
                                              uint64_t number,
                                              const char *key);

/**
 * lineside_try_delete() for a member of a feed, with the number that every member gives it.
 */
enum lineside_status lineside_try_delete_numbered(const struct lineside_publisher *publisher,
                                                  uint32_t topic_id,
                                                  uint64_t number,
                                                  const char *key);

/**
 * Starts a new epoch of the publisher `name`. A NULL `config` stands for lineside_config_load(NULL, ...).
 */
enum lineside_status lineside_publisher_open(const struct lineside_config *config,
                                             const char *name,
                                             struct lineside_publisher **publisher);

/**
 * Declares a topic, as a stream of its own. Declaring it again gives the same id.
 */
enum lineside_status lineside_declare(const struct lineside_publisher *publisher,
                                      const char *topic,
                                      uint32_t *topic_id);

/**
 * Ends a topic. Desks get LINESIDE_RETIRED after its last message, and watchers delete any keys that it has. After two
 * windows it takes no more memory. Its id is refused from now on. Its name may be declared again, as a new topic.
 */
enum lineside_status lineside_retire(const struct lineside_publisher *publisher, uint32_t topic_id);

/**
 * Declares `count` topics that form one stream, so that their messages keep their order against each other.
 */
enum lineside_status lineside_declare_stream(const struct lineside_publisher *publisher,
                                             const char *stream,
                                             const char *const *topics,
                                             size_t count,
                                             uint32_t *topic_ids);

/**
 * Copies a message into the window. A refused message uses up no number. `seq` may be NULL, and so may the payload of
 * an empty message.
 *
 * It never waits for a subscriber. It waits while 4 MiB of earlier messages are waiting for this host's own link, the
 * publisher's thread or `max_rate`, and a signal does not end that.
 */
enum lineside_status lineside_publish(const struct lineside_publisher *publisher,
                                      uint32_t topic_id,
                                      const void *payload,
                                      size_t payload_size,
                                      uint64_t *seq);

/**
 * Like lineside_publish(), but where that would wait, it gives LINESIDE_BUSY.
 */
enum lineside_status lineside_try_publish(const struct lineside_publisher *publisher,
                                          uint32_t topic_id,
                                          const void *payload,
                                          size_t payload_size,
                                          uint64_t *seq);

/**
 * Publishes messages in order, up to the first that is refused. `accepted`, which may be NULL, says how many went.
 * It waits as lineside_publish() does, and costs less for each message.
 */
enum lineside_status lineside_publish_batch(const struct lineside_publisher *publisher,
                                            const struct lineside_outgoing *messages,
                                            size_t count,
                                            size_t *accepted);

/**
 * Declares a topic that keeps state: the last value of each key, for desks that start later. No watcher is given any
 * of this publisher's state until lineside_mark_complete().
 */
enum lineside_status lineside_declare_state(const struct lineside_publisher *publisher,
                                            const char *topic,
                                            uint32_t *topic_id);

/**
 * Gives a key of 1 to 255 bytes a value. It waits as lineside_publish() does, and if it fails, nothing has changed.
 * `seq` may be NULL, and so may an empty value.
 */
enum lineside_status lineside_put(const struct lineside_publisher *publisher,
                                  uint32_t topic_id,
                                  const char *key,
                                  const void *value,
                                  size_t value_size,
                                  uint64_t *seq);

/**
 * Like lineside_put(), but where that would wait, it gives LINESIDE_BUSY.
 */
enum lineside_status lineside_try_put(const struct lineside_publisher *publisher,
                                      uint32_t topic_id,
                                      const char *key,
                                      const void *value,
                                      size_t value_size,
                                      uint64_t *seq);

/**
 * Deletes a key, whether or not it has a value. `seq` may be NULL.
 */
enum lineside_status lineside_delete(const struct lineside_publisher *publisher,
                                     uint32_t topic_id,
                                     const char *key,
                                     uint64_t *seq);

/**
 * Like lineside_delete(), but where that would wait, it gives LINESIDE_BUSY.
 */
enum lineside_status lineside_try_delete(const struct lineside_publisher *publisher,
                                         uint32_t topic_id,
                                         const char *key,
                                         uint64_t *seq);

/**
 * Says that what has been put so far is the whole state. Call it once, and at once if there is nothing to load.
 */
enum lineside_status lineside_mark_complete(const struct lineside_publisher *publisher);

/**
 * Sends what has been published, from this thread, without waiting for fuller packets. It is never needed, but at
 * the end of a burst it saves a little latency.
 */
enum lineside_status lineside_flush(const struct lineside_publisher *publisher);

/**
 * Gets memory ready for a window of this many bytes, so that a very busy publisher's first seconds are not slowed by
 * page faults. It is never needed.
 */
enum lineside_status lineside_reserve(const struct lineside_publisher *publisher, size_t bytes);

/**
 * Gives the epoch that subscribers see in this publisher's events.
 */
enum lineside_status lineside_publisher_epoch(const struct lineside_publisher *publisher, uint64_t *epoch);

/**
 * Stores up to `capacity` counters, and sets `count` to how many there are in all.
 */
enum lineside_status lineside_publisher_counters(const struct lineside_publisher *publisher,
                                                 struct lineside_counter *counters,
                                                 size_t capacity,
                                                 size_t *count);

/**
 * Ends every stream exactly, stays to repair the last messages until they have left the window, or for
 * `close_linger`, and releases the publisher.
 * NULL is allowed.
 *
 * It is released even if the call fails, which means that messages may never have left this host. Success does not
 * mean that desks got them: lineside_publisher_close_with_receipt() says that.
 */
enum lineside_status lineside_publisher_close(struct lineside_publisher *publisher);

/**
 * Like lineside_publisher_close(), and takes no longer. If it succeeds, it stores what the desks have reported. `receipt`
 * may be NULL. A NULL publisher has no desks.
 */
enum lineside_status lineside_publisher_close_with_receipt(struct lineside_publisher *publisher,
                                                           struct lineside_receipt *receipt);

/**
 * Begins to listen for servers. Keep it open, since a new one listens for a quarter of a second before it chooses a
 * server. A NULL `config` stands for lineside_config_load(NULL, ...).
 */
enum lineside_status lineside_caller_open(const struct lineside_config *config, struct lineside_caller **caller);

/**
 * Sends a request of up to LINESIDE_MAX_REQUEST_BYTES to the publisher that serves `topic`, and waits for what comes of it.
 * It is handed to an application at most once, and not after `timeout_ns`. If this fails, nothing was sent.
 */
enum lineside_status lineside_call(const struct lineside_caller *caller,
                                   const char *topic,
                                   const void *payload,
                                   size_t payload_size,
                                   uint64_t timeout_ns,
                                   struct lineside_answer **answer);

/**
 * Releases an answer. NULL is allowed.
 */
void lineside_answer_free(struct lineside_answer *answer);

/**
 * Releases a caller. NULL is allowed.
 */
void lineside_caller_close(struct lineside_caller *caller);

/**
 * Takes requests for the topics that match `patterns`, which have spaces between them. The server has a thread of its
 * own, and takes one of `unicast_ports`. That of a member takes requests only while the member is level with its source.
 */
enum lineside_status lineside_serve(const struct lineside_publisher *publisher,
                                    const char *patterns,
                                    struct lineside_server **server);

/**
 * Hands over the next request, or waits up to `timeout_ns` for one (for ever, if it is negative). `request` is set to
 * NULL if the time ran out or a signal arrived. Once the publisher has closed, it gives LINESIDE_SYSTEM_ERROR.
 */
enum lineside_status lineside_receive(const struct lineside_server *server,
                                      int64_t timeout_ns,
                                      struct lineside_request **request);

/**
 * For your own event loop: a descriptor that is readable while a request waits. Do not read or close it.
 */
enum lineside_status lineside_server_fd(const struct lineside_server *server, int *fd);

/**
 * How long a request's deadline is still sure not to pass. Once this is 0, its caller may have given up.
 */
uint64_t lineside_time_left_ns(const struct lineside_request *request);

/**
 * Sends the reply, of up to LINESIDE_MAX_REQUEST_BYTES. Only the first counts. Success does not mean that the caller is
 * still there to get it.
 */
enum lineside_status lineside_reply(const struct lineside_request *request, const void *payload, size_t payload_size);

/**
 * Releases a request. If it has had no reply, its caller gets LINESIDE_ANSWER_UNKNOWN. NULL is allowed.
 */
void lineside_request_free(struct lineside_request *request);

/**
 * Refuses the requests that wait, stays for up to a second while those that were handed over get their replies, and
 * releases the server. NULL is allowed.
 */
void lineside_server_close(struct lineside_server *server);

/**
 * Explains this thread's latest failure. The string is never NULL, and lasts until the thread's next failure.
 */
const char *lineside_last_error(void);

/**
 * Joins the bus. A NULL `config` stands for lineside_config_load(NULL, ...).
 */
enum lineside_status lineside_subscriber_open(const struct lineside_config *config,
                                              struct lineside_subscriber **subscriber);

/**
 * Asks for everything published on the matching topics from now on, or from up to `rewind_ns` ago. In a pattern, an
 * asterisk stands for one token and a final ">" for one or more. `subscription_id` may be NULL.
 */
enum lineside_status lineside_subscribe(struct lineside_subscriber *subscriber,
                                        const char *pattern,
                                        uint64_t rewind_ns,
                                        uint64_t *subscription_id);

/**
 * Like lineside_subscribe(), for the present rather than the past. No message is older than `max_age_ns`, which is at
 * least 10 ms, when it is handed over. What cannot come within it is named with LINESIDE_CAUSE_TOO_OLD, and is not
 * fetched. Of the subscriptions that select a topic, the most patient counts.
 */
enum lineside_status lineside_subscribe_within(struct lineside_subscriber *subscriber,
                                               const char *pattern,
                                               uint64_t max_age_ns,
                                               uint64_t *subscription_id);

/**
 * Ends a subscription. Delivery stops here. A topic that was behind gets one open loss notice, with
 * LINESIDE_CAUSE_UNSUBSCRIBED, for what was still to come.
 */
enum lineside_status lineside_unsubscribe(struct lineside_subscriber *subscriber, uint64_t subscription_id);

/**
 * What lineside_poll() calls. Use it directly only from another language, with the size of your own lineside_event,
 * and UINT32_MAX for `reserved`.
 */
enum lineside_status lineside_poll_sized(struct lineside_subscriber *subscriber,
                                         struct lineside_event *events,
                                         size_t event_size,
                                         uint32_t reserved,
                                         size_t capacity,
                                         int64_t timeout_ns,
                                         size_t *count);

/**
 * What lineside_poll_each() calls. Use it directly only from another language. Each event is written to `event`, which
 * has the size of your own lineside_event.
 */
enum lineside_status lineside_poll_each_sized(struct lineside_subscriber *subscriber,
                                              struct lineside_event *event,
                                              size_t event_size,
                                              lineside_event_handler handler,
                                              void *context,
                                              int64_t timeout_ns,
                                              size_t *count);

/**
 * Says how live your picture is of a topic, or of the worst that matches a pattern. You have been given everything up
 * to `lag_ns` ago, which grows while events wait. `lag_ns` may be NULL. Events stay valid across this call.
 */
enum lineside_status lineside_topic_freshness(const struct lineside_subscriber *subscriber,
                                              const char *pattern,
                                              enum lineside_freshness *freshness,
                                              uint64_t *lag_ns);

/**
 * Gives a descriptor for your own event loop. Whenever it is readable (level-triggered), call lineside_poll() with a
 * timeout of 0. It belongs to the subscriber: do not read or close it.
 */
enum lineside_status lineside_subscriber_fd(const struct lineside_subscriber *subscriber, int *fd);

/**
 * Stores up to `capacity` counters, and sets `count` to how many there are in all.
 */
enum lineside_status lineside_subscriber_counters(const struct lineside_subscriber *subscriber,
                                                  struct lineside_counter *counters,
                                                  size_t capacity,
                                                  size_t *count);

/**
 * Leaves the bus and releases the subscriber. NULL is allowed.
 */
void lineside_subscriber_close(struct lineside_subscriber *subscriber);

/**
 * Sends the whole process's warnings to `handler`, or to standard error again if it is NULL.
 * When this returns, the previous handler is no longer running.
 */
void lineside_on_warning(lineside_warning_handler handler, void *context);

/**
 * Joins the bus. A NULL `config` stands for lineside_config_load(NULL, ...).
 */
enum lineside_status lineside_watcher_open(const struct lineside_config *config, struct lineside_watcher **watcher);

/**
 * Watches the topics that match and keep state. If any publishers are `expected`, it takes keys from no others, and is
 * not complete while one is unheard: nothing else can tell of one that died before you started.
 * `watch_id` may be NULL, and so may an empty `expected`.
 */
enum lineside_status lineside_watch(struct lineside_watcher *watcher,
                                    const char *pattern,
                                    const char *const *expected,
                                    size_t expected_count,
                                    uint64_t *watch_id);

/**
 * Ends a watch. Nothing more is told of it.
 */
enum lineside_status lineside_unwatch(struct lineside_watcher *watcher, uint64_t watch_id);

/**
 * Deletes the keys of a publisher that has closed or is silent, so that watches can be complete without it.
 */
enum lineside_status lineside_watcher_forget(struct lineside_watcher *watcher, const char *publisher);

/**
 * Calls `handler` with each of the next updates, waiting up to `timeout_ns` for the first (for ever, if it is
 * negative). There are none if the time ran out or a signal arrived.
 *
 * An update lasts until the handler returns. The handler may make any call on the watcher: to poll, watch or unwatch
 * ends the update, and to close it ends this call too. It must not throw or jump out.
 */
enum lineside_status lineside_watcher_poll(struct lineside_watcher *watcher,
                                           int64_t timeout_ns,
                                           lineside_update_handler handler,
                                           void *context);

/**
 * Says whether a watch is complete and fresh. That may be ahead of the updates that have been polled.
 */
enum lineside_status lineside_watcher_status(const struct lineside_watcher *watcher,
                                             uint64_t watch_id,
                                             struct lineside_watch_status *status);

/**
 * As lineside_subscriber_fd().
 */
enum lineside_status lineside_watcher_fd(const struct lineside_watcher *watcher, int *fd);

/**
 * Leaves the bus and releases the watcher. NULL is allowed.
 */
void lineside_watcher_close(struct lineside_watcher *watcher);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* LINESIDE_H */

#ifndef LINESIDE_POLL_H
#define LINESIDE_POLL_H

/**
 * Stores the next events, at most `capacity`, or waits up to `timeout_ns` for the first (for ever, if it is negative).
 * `count` is 0 if the time ran out or a signal arrived. What the events point to lasts until this subscriber next
 * polls, subscribes, unsubscribes or closes.
 *
 * More may wait even if `count` is less than `capacity`, so poll until it is 0 before you draw or sleep. No
 * LINESIDE_BEHIND can be put into an array while you read it, so a message that could yet grow too old comes only as the
 * first event. Notices, and messages that have had their LINESIDE_BEHIND, come in any number.
 */
static inline lineside_status lineside_poll(lineside_subscriber *subscriber, lineside_event *events, size_t capacity,
                                            int64_t timeout_ns, size_t *count) {
    return lineside_poll_sized(subscriber, events, sizeof *events, UINT32_MAX, capacity, timeout_ns, count);
}

/**
 * Stores a durable subscriber's next event, or waits up to `timeout_ns` for it (for ever, if that is negative). `count` is
 * then 1, or 0 if the time ran out or a signal arrived. What the event points to lasts until the next such call.
 */
static inline lineside_status lineside_durable_next(lineside_durable_subscriber *subscriber, lineside_event *event,
                                                    int64_t timeout_ns, size_t *count) {
    return lineside_durable_next_sized(subscriber, event, sizeof *event, timeout_ns, count);
}

/**
 * Like lineside_poll(), for one event. Neither makes a system call while events wait, but to keep the sockets from
 * filling.
 */
static inline lineside_status lineside_next(lineside_subscriber *subscriber, lineside_event *event, int64_t timeout_ns,
                                            size_t *count) {
    return lineside_poll(subscriber, event, 1, timeout_ns, count);
}

/**
 * Calls `handler` for each of a batch of events, or first waits up to `timeout_ns` for one. This is the quickest way to
 * take them. Each is judged as it is handed over, so LINESIDE_BEHIND comes in time however slow the handler is. `count`
 * may be NULL, and is 0 if the time ran out or a signal arrived.
 *
 * An event lasts until the handler returns. The handler may make any call on the subscriber: to poll, subscribe or
 * unsubscribe ends the event, and to close it ends this call too. It must not throw or jump out.
 */
static inline lineside_status lineside_poll_each(lineside_subscriber *subscriber, lineside_event_handler handler,
                                                 void *context, int64_t timeout_ns, size_t *count) {
    lineside_event event;
    return lineside_poll_each_sized(subscriber, &event, sizeof event, handler, context, timeout_ns, count);
}

#endif  /* LINESIDE_POLL_H */
