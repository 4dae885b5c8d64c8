import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import org.lineside.Answer;
import org.lineside.Caller;

/** Asks for route R17 to be set, and says what came of it. {@code ServeRoutes} will answer. */
public class SetRoute {
    public static void main(String[] arguments) throws Exception {
        try (Caller caller = Caller.open()) {
            Answer answer = caller.request("route.north", "R17".getBytes(UTF_8), Duration.ofSeconds(2));
            if (answer instanceof Answer.Reply reply) System.out.println(new String(reply.payload(), UTF_8));
            else if (answer instanceof Answer.NotDelivered it) System.out.println("nothing was done: " + it.reason());
            else System.out.println("look at the route before you try again");
        }
    }
}
