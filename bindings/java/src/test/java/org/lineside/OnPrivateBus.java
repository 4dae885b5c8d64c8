package org.lineside;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A publisher and a subscriber on the loopback interface of a network namespace. */
@Timeout(value = 120, threadMode = SEPARATE_THREAD) // A wait in native code may not heed an interrupt.
abstract class OnPrivateBus {
    static final Config CONFIG = Config.from(Path.of("/dev/null")).with("interface", "lo").with("close_linger", "10ms");
    static final Duration LONG = Duration.ofMinutes(1);

    Subscriber subscriber;
    Publisher publisher;
    Topic signal;
    long subscription;

    @BeforeEach
    void open() throws IOException {
        List<String> interfaces = NetworkInterface.networkInterfaces().map(NetworkInterface::getName).toList();
        assertEquals(List.of("lo"), interfaces, "these tests need a network of their own: run `make test-java`");
        subscriber = Subscriber.open(CONFIG);
        subscription = subscriber.subscribe("signal.>");
        publisher = Publisher.open("north", CONFIG);
        signal = publisher.declare("signal.17");
    }

    @AfterEach
    @Timeout(value = 120, threadMode = SEPARATE_THREAD)
    void close() {
        publisher.close();
        subscriber.close();
    }

    List<Message> receive(int count) throws Exception {
        List<Message> messages = new ArrayList<>();
        while (messages.size() < count) {
            subscriber.poll(LONG, event -> {
                if (event instanceof Message message) {
                    messages.add(message);
                }
            });
        }
        return messages;
    }
}
