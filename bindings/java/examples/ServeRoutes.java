import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import org.lineside.Publisher;
import org.lineside.Request;
import org.lineside.Server;

/** Answers requests to set routes, until Ctrl-C. */
public class ServeRoutes {
    public static void main(String[] arguments) throws Exception {
        try (Publisher publisher = Publisher.open("interlocking"); Server server = publisher.serve("route.north")) {
            while (true) server.receive(Duration.ofSeconds(1)).ifPresent(ServeRoutes::setRoute);
        }
    }

    static void setRoute(Request request) {
        request.reply((new String(request.payload(), UTF_8) + " is set").getBytes(UTF_8));
    }
}
