/* The record that every client keeps, in a mapped file that outlives SIGKILL. Times are CLOCK_BOOTTIME in ns.
 *
 * kind         t            epoch    a           b          c          flag
 * OPEN         returned     epoch    call began  run        position
 * PUBLISH      call began   when due number      returned   seq        status
 * RETIRE       call began   when due             returned   seq
 * DONE         returned     unheard  status      confirmed  lost
 * LOAD         call began            number                 last seq
 * 1 to 23      handed over  epoch    seq         see below  see below  cause, or 1 if a payload is wrong
 *     message: b is its published_ns, c is when the poll began.   loss: b is last_seq, c is the topic or NONE
 * SUB, UNSUB   returned     slot     call began  rewind     max_age
 * TICK         poll ended            poll began
 * UPDATE + k   handed over  epoch    seq         value      key        cause, or 1 if a value is wrong
 *
 * `number` counts a topic's events, and a feed's `seq` is the position in its run.
 * A topic is source << 16 | number, and is called m.SOURCE.NUMBER, or s.SOURCE.NUMBER if it keeps state. */
#include <stdint.h>
typedef uint64_t u64;
typedef struct { u64 t, epoch, a, b, c; uint32_t topic; uint16_t kind; uint8_t who, flag; } Rec;
enum { MESSAGE = 1, LOSS, NEW_EPOCH, SILENT, BACK, CLOSED, CONFLICT, BEHIND, CURRENT, DEAF, HEARING, UNICAST, OVER_BUDGET, MULTICAST, BLACKOUT,
       OTHER_FORMAT, PATH_DOWN, PATH_UP, SPARE_LOST, SPARE_BACK, DISAGREEMENT, REFUSED, RETIRED,
       OPEN = 30, PUBLISH, LOAD, DECLARE, RETIRE, COMPLETE, CLOSING, DONE, SUB, UNSUB, TICK, STATUS, WATCH, FAILED, NOISE, FINISH, UPDATE = 50 };
enum { PUT = UPDATE + 1, DELETE, IN_STEP, OUT_OF_DATE, REMOVED, STALE, FRESH, SYNCED, UNSYNCED, UNREADABLE, MEMBER_LOST, MEMBER_BACK, MEMBER_DIFFERS };
enum { FIRST_STATE = 900, SHARED_STREAM = 999, FIRST_TRAIN = 1000, KEYS = 100, ANY_SOURCE = 255, ANY_NUMBER = 0xffff };
#define STAR 0xffffffffu
#define NONE 0xfffffffeu
#define MS 1000000ll
#define SEC 1000000000ll
static inline u64 mix(u64 x) { x += 0x9e3779b97f4a7c15; x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; x = (x ^ x >> 27) * 0x94d049bb133111eb; return x ^ x >> 31; }
static inline int keeps_state(uint32_t topic) { topic &= 0xffff; return topic >= FIRST_TRAIN ? topic % 3 == 0 : topic >= FIRST_STATE && topic < SHARED_STREAM; }
static inline int shares_stream(uint32_t topic) { return (topic & 0xffff) >= 5 && (topic & 0xffff) < 9; }
static inline int key_of(u64 n) { return mix(n) % KEYS; }
static inline int deletes(u64 n) { return mix(n) / KEYS % 6 == 0; }
static inline void state_after(u64 n, u64 *values) {
    char seen[KEYS] = {0};
    for (int k = 0; k < KEYS; k++) values[k] = 0;
    for (int left = KEYS; n && left; n--) if (!seen[key_of(n)]) seen[key_of(n)] = 1, left--, values[key_of(n)] = deletes(n) ? 0 : n;
}
