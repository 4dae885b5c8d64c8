import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.lineside.Entry;
import org.lineside.LiveMap;

/** Prints every signal's aspect once the picture is whole. */
public class LookUp {
    public static void main(String[] arguments) throws Exception {
        try (LiveMap live = LiveMap.open()) {
            live.awaitComplete(live.watch("signal.>", "north-box"), Duration.ofSeconds(30));
            for (Entry entry : live.entries("signal.>")) {
                CharSequence aspect = StandardCharsets.UTF_8.decode(entry.value());
                System.out.println(entry.key() + ": " + aspect + (entry.isLive() ? "" : " (stale)"));
            }
        }
    }
}
