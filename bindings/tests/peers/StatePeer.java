import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import org.lineside.LiveMap;
import org.lineside.Publisher;
import org.lineside.StateTopic;
import org.lineside.Update;
import org.lineside.Watcher;

/** Keyed state, driven by lines. tests/state.rs describes them. */
public class StatePeer {
    public static void main(String[] arguments) throws Exception {
        String[] names = Arrays.copyOfRange(arguments, 1, arguments.length);
        if (arguments[0].equals("keep")) {
            keep(names[0]);
        } else if (arguments[0].equals("every")) {
            Watcher watcher = Watcher.open();
            watcher.watch("state.>", names);
            watcher.run(StatePeer::print);
        } else {
            LiveMap live = LiveMap.open();
            live.watch("state.>", names);
            while (true) {
                live.changes(Duration.ofHours(1)).forEach(StatePeer::print);
            }
        }
    }

    static void keep(String name) throws Exception {
        try (Publisher publisher = Publisher.open(name)) {
            StateTopic topic = publisher.declareState("state.shared");
            new BufferedReader(new InputStreamReader(System.in)).lines().map(line -> line.split(" ")).forEach(words -> {
                switch (words[0]) {
                    case "put" -> topic.put(words[1], HexFormat.of().parseHex(words[2]));
                    case "delete" -> topic.delete(words[1]);
                    default -> {
                        publisher.markComplete();
                        System.out.println("complete");
                    }
                }
            });
        }
    }

    static void print(Update update) {
        if (update instanceof Update.Put it) {
            byte[] value = new byte[it.value().remaining()];
            it.value().get(value);
            System.out.println("put " + it.origin().publisher() + " " + it.key() + " " + HexFormat.of().formatHex(value));
        } else if (update instanceof Update.Delete it) {
            System.out.println("delete " + it.origin().publisher() + " " + it.key());
        } else if (update instanceof Update.InStep it) {
            System.out.println("in_step " + it.origin().publisher() + " " + it.seq());
        } else if (update instanceof Update.Stale it) {
            System.out.println("stale " + it.origin().publisher());
        } else if (update instanceof Update.Fresh it) {
            System.out.println("fresh " + it.origin().publisher());
        } else if (update instanceof Update.Unreadable it) {
            System.out.println("unreadable " + it.publisher());
        } else if (update instanceof Update.Synced it) {
            System.out.println("synced " + String.join(" ", it.publishers()));
        }
    }
}
