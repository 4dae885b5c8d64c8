package org.lineside;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** Reads what {@code native/src/state.rs} writes, which describes the layout. */
final class StateReader {
    private static final byte PUT = 0, DELETE = 1, IN_STEP = 2, OUT_OF_DATE = 3, REMOVED = 4;
    private static final byte STALE = 5, FRESH = 6, SYNCED = 7, UNSYNCED = 8, UNREADABLE = 9;
    private static final byte MEMBER_LOST = 10, MEMBER_BACK = 11, MEMBER_DIFFERS = 12;
    private static final byte OFFENDER = 13, LAN_DOWN = 14, LAN_UP = 15;

    private final ByteBuffer records;

    private StateReader(byte[] bytes) {
        records = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    static <T> List<T> readAll(byte[] bytes, Function<StateReader, T> readOne) {
        StateReader reader = new StateReader(bytes);
        List<T> all = new ArrayList<>();
        while (reader.records.hasRemaining()) {
            all.add(readOne.apply(reader));
        }
        return Collections.unmodifiableList(all);
    }

    WatchStatus status() {
        return new WatchStatus(flag(), flag(), Duration.ofNanos(records.getLong()), names(), names());
    }

    Entry entry() {
        return new Entry(text(), text(), text(), ByteBuffer.wrap(bytes()), flag(), flag());
    }

    Update update() {
        byte tag = records.get();
        long watch = records.getLong();
        return switch (tag) {
            case PUT -> new Update.Put(origin(watch), text(), ByteBuffer.wrap(bytes()), seq());
            case DELETE -> new Update.Delete(origin(watch), text(), seq());
            case IN_STEP -> new Update.InStep(origin(watch), records.getLong());
            case OUT_OF_DATE -> new Update.OutOfDate(origin(watch), Event.Cause.named(text()));
            case REMOVED -> new Update.Removed(origin(watch));
            case STALE -> new Update.Stale(origin(watch));
            case FRESH -> new Update.Fresh(origin(watch));
            case SYNCED -> new Update.Synced(watch, names());
            case UNSYNCED -> new Update.Unsynced(watch);
            case MEMBER_LOST -> new Update.MemberLost(watch, text());
            case MEMBER_BACK -> new Update.MemberBack(watch, text());
            case MEMBER_DIFFERS -> new Update.MemberDiffers(watch, text(), text(), records.getLong());
            case OFFENDER -> new Update.Offender(watch, text(), text(), text());
            case LAN_DOWN -> new Update.LanDown(watch, text(), text(), Event.Cause.named(text()));
            case LAN_UP -> new Update.LanUp(watch, text(), text());
            case UNREADABLE -> new Update.Unreadable(watch, text());
            default -> throw new LinkageError("the jar and its native library are of different versions");
        };
    }

    private Update.Origin origin(long watch) {
        return new Update.Origin(watch, text(), new Epoch(records.getLong()), text());
    }

    private OptionalLong seq() {
        long seq = records.getLong();
        return seq == 0 ? OptionalLong.empty() : OptionalLong.of(seq);
    }

    private boolean flag() {
        return records.get() != 0;
    }

    private List<String> names() {
        String joined = text();
        return joined.isEmpty() ? List.of() : List.of(joined.split(" "));
    }

    private String text() {
        return new String(bytes(), StandardCharsets.UTF_8);
    }

    private byte[] bytes() {
        byte[] bytes = new byte[records.getInt()];
        records.get(bytes);
        return bytes;
    }
}
