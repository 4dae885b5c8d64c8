package org.lineside;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads the events from the native library. {@code native/src/batch.rs} writes them, and describes the layout. */
final class Batch {
    private static final byte MESSAGE = 0, NAMES = 1, LOSS = 2, NEW_EPOCH = 3;
    private static final byte SILENT = 4, BACK = 5, CLOSED = 6, NAME_CONFLICT = 7;
    private static final byte BEHIND = 8, CURRENT = 9, DEAF = 10, HEARING = 11;
    private static final byte UNICAST = 12, OVER_BUDGET = 13, MULTICAST = 14, BLACKOUT = 15, OTHER_FORMAT = 16;
    private static final byte PATH_DOWN = 17, PATH_UP = 18, SPARE_LOST = 19, SPARE_BACK = 20, DISAGREEMENT = 21;
    private static final byte REFUSED = 22;
    private static final byte RETIRED = 23;

    private final List<Message.Names> slots = new ArrayList<>();
    private ByteBuffer records;
    private Message message;

    Batch() {
        reserve(256 << 10);
    }

    /** Where the next is to be written, once this one is finished. */
    byte[] space() {
        return records.array();
    }

    void reserve(int size) {
        ByteBuffer larger = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN).limit(0);
        message = new Message(larger.array());
        records = larger;
    }

    void begin(int size) {
        records.position(0).limit(size);
    }

    boolean hasNext() {
        return records.hasRemaining();
    }

    /** If there is no memory for the event, it stays for the next call. */
    Event next(boolean copies) {
        records.mark();
        try {
            Event event = next();
            return copies && event instanceof Message lent ? lent.copy() : event;
        } catch (OutOfMemoryError error) {
            records.reset();
            throw error;
        }
    }

    private Event next() {
        byte tag = records.get();
        return tag == MESSAGE ? nextMessage() : nextNotice(tag);
    }

    void takeBackMessage() {
        message.takeBack();
    }

    private Message nextMessage() {
        Message.Names names = slots.get(records.getInt());
        long seq = records.getLong();
        long published = records.getLong();
        int start = skipBytes();
        return message.lend(names, seq, published, start, records.position());
    }

    private Event nextNotice(byte tag) {
        return switch (tag) {
            case BEHIND -> new Event.Behind(nextText(), Duration.ofNanos(records.getLong()));
            case CURRENT -> new Event.Current(nextText());
            case DEAF -> new Event.Deaf(Event.Cause.named(nextText()));
            case HEARING -> new Event.Hearing();
            case BLACKOUT -> new Event.Blackout(Duration.ofNanos(records.getLong()));
            default -> nextAboutSource(tag);
        };
    }

    private Event nextAboutSource(byte tag) {
        String publisher = nextText();
        Epoch epoch = new Epoch(records.getLong());
        return switch (tag) {
            case NAMES -> {
                slots.subList(records.getInt(), slots.size()).clear();
                slots.add(new Message.Names(publisher, epoch, nextText(), nextText()));
                yield next();
            }
            case LOSS -> {
                String stream = nextText();
                long first = records.getLong();
                long last = records.getLong();
                OptionalLong end = last == 0 ? OptionalLong.empty() : OptionalLong.of(last);
                Event.Cause cause = Event.Cause.named(nextText());
                Optional<String> topic = Optional.of(nextText()).filter(name -> !name.isEmpty());
                yield new Event.Loss(publisher, epoch, stream, first, end, cause, topic);
            }
            case NEW_EPOCH -> {
                slots.clear();
                yield new Event.NewEpoch(publisher, epoch);
            }
            case SPARE_LOST -> new Event.SpareLost(publisher, epoch);
            case SPARE_BACK -> new Event.SpareBack(publisher, epoch);
            case DISAGREEMENT -> new Event.Disagreement(publisher, epoch, nextText(), records.getLong());
            case REFUSED -> new Event.Refused(publisher, epoch, nextText(), nextText());
            case RETIRED -> new Event.Retired(publisher, epoch, nextText());
            case SILENT -> new Event.Silent(publisher, epoch);
            case BACK -> new Event.Back(publisher, epoch);
            case CLOSED -> new Event.Closed(publisher, epoch);
            case NAME_CONFLICT -> new Event.NameConflict(publisher, epoch);
            case UNICAST -> new Event.Unicast(publisher, epoch);
            case OVER_BUDGET -> new Event.OverBudget(publisher, epoch);
            case MULTICAST -> new Event.Multicast(publisher, epoch);
            case OTHER_FORMAT -> new Event.OtherFormat(publisher, epoch);
            case PATH_DOWN -> new Event.PathDown(publisher, epoch, nextText(), Event.Cause.named(nextText()));
            case PATH_UP -> new Event.PathUp(publisher, epoch, nextText());
            default -> throw new LinkageError("the jar and its native library are of different versions");
        };
    }

    private String nextText() {
        int start = skipBytes();
        return new String(space(), start, records.position() - start, StandardCharsets.UTF_8);
    }

    /** Steps over a length and that many bytes, and returns where the bytes start. */
    private int skipBytes() {
        int length = records.getInt();
        int start = records.position();
        records.position(start + length);
        return start;
    }
}
