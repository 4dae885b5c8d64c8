import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.lineside.*;

/** Client ROLE RECORD PLAN: client.c's `pub` and `sub`, through the Java library. A subscriber is interrupted 200 times a second, and its
 * handler throws after one event in 100. It must lose nothing by either. Java's clock is the records' if the machine has never slept. */
public class Client {
    static final int ID = 0, LIFE = 8, EPOCH = 16, BEGAN = 24, OPENED = 32, ENDING = 40, DONE = 48, COUNT = 56;
    static final List<String> KINDS = List.of("Message Loss NewEpoch Silent Back Closed NameConflict Behind Current Deaf Hearing Unicast OverBudget Multicast Blackout OtherFormat PathDown PathUp".split(" "));
    static final List<Event.Cause> CAUSES = List.of(Event.Cause.EXPIRED, Event.Cause.PUBLISHER_GONE, Event.Cause.NO_PUBLISHER, Event.Cause.OTHER_KEY);
    static final Map<String, Long> plan = new HashMap<>(); static final List<String[]> ops = new ArrayList<>();
    static ByteBuffer file; static int lastKind; static long events;

    static long now() { return System.nanoTime(); }
    static void sleepTo(long t) { while (now() < t) LockSupport.parkNanos(t - now()); }
    static void add(long t, long epoch, long x, long y, long seq, int topic, int kind, int flag) {
        file.putLong(t).putLong(epoch).putLong(x).putLong(y).putInt((int) seq).putShort((short) topic).put((byte) (lastKind = kind)).put((byte) flag).putLong(COUNT, file.getLong(COUNT) + 1);
    }
    static int code(String topic) { return topic.equals(">") ? 0xffff : topic.charAt(1) - '0' << 8 | Integer.parseInt(topic.substring(3)); }
    static String name(long p, long t) { return new StringBuilder("p").append(p).append('.').append(t == 255 ? ">" : Long.toString(t)).toString(); }
    static long mix(long x) { x += 0x9e3779b97f4a7c15L; x = (x ^ x >>> 30) * 0xbf58476d1ce4e5b9L; x = (x ^ x >>> 27) * 0x94d049bb133111ebL; return x ^ x >>> 31; }
    static byte[] body(long... words) {
        ByteBuffer b = ByteBuffer.allocate(408).order(ByteOrder.nativeOrder()); long h = 0;
        for (long word : words) { h = mix(h ^ word); b.putLong(word); }
        for (int i = 7; i < 51; i++) b.putLong(h * (2 * i + 1));
        return Arrays.copyOf(b.array(), (int) words[6]);
    }

    static void publish() throws Exception {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (file.getLong(DONE) == 0) { file.putLong(DONE, now()); Runtime.getRuntime().halt(file.getLong(ENDING) == 0 ? 6 : 5); }
        }));
        long id = plan.get("id"); long[] counts = new long[40]; Topic[] topics = new Topic[40]; Random rng = new Random(plan.get("seed"));
        Publisher publisher = Publisher.open("p".concat(Long.toString(id))); long epoch = publisher.epoch().bits();
        file.putLong(EPOCH, epoch).putLong(OPENED, now());
        for (int t = 0; t < 40; t++) topics[t] = publisher.declare(name(id, t));
        for (long due = now(); due < plan.get("until"); due += 1000000000 / plan.get("rate")) {
            sleepTo(due); int t = rng.nextInt(40); long stamp = now();
            if (topics[t].publish(body(id, plan.get("life"), epoch, t, ++counts[t], stamp, 80 + rng.nextInt(321))) != counts[t]) System.exit(3);
            add(stamp, epoch, now(), 0, counts[t], t, 1, 0);
        }
        sleepTo(now() + plan.get("linger")); file.putLong(ENDING, now()); publisher.close();
    }

    static void record(Event e) {
        long t = now(), epoch = e instanceof Event.FromPublisher from ? from.epoch().bits() : 0;
        if (e instanceof Message m) {
            long[] w = new long[7]; m.payload().order(ByteOrder.nativeOrder()).asLongBuffer().get(w);
            long age; do { t = now(); age = m.ageNanos(); } while (now() - t > 1000000);
            boolean right = Arrays.equals(m.payloadBytes(), body(w)) && w[2] == epoch && w[4] == m.seq() && m.topic().equals(name(w[0], w[3])) && m.topic().startsWith(m.publisher());
            add(t, epoch, w[5], t - age, m.seq(), code(m.topic()), 1, right ? 0 : 1);
        } else if (e instanceof Event.Loss l) add(t, epoch, l.last().orElse(-1), 0, l.first(), code(l.stream()), 2, CAUSES.indexOf(l.cause()) + 1);
        else add(t, epoch, 0, 0, 0, e instanceof Event.Behind b ? code(b.topic()) : e instanceof Event.Current c ? code(c.topic()) : 0,
                KINDS.indexOf(e.getClass().getSimpleName()) + 1, e instanceof Event.Deaf d ? CAUSES.indexOf(d.cause()) + 1
                    : (e instanceof Event.PathDown down ? down.interfaceName() : e instanceof Event.PathUp up ? up.interfaceName() : "").equals("eth1") ? 16 : 0);
        if (++events % 100 == 0) throw new ArithmeticException();
    }
    static void subscribe() throws Exception {
        Subscriber subscriber = Subscriber.open(); long last = now(), noted = 0; file.putLong(OPENED, last);
        for (String[] op : ops) if (op[2].equals("sub")) {
            long began = now(), rewind = Long.parseLong(op[5]); int topic = Integer.parseInt(op[4]);
            subscriber.subscribe(name(topic >> 8, topic & 255), Duration.ofNanos(rewind)); add(now(), 0, began, rewind, Long.parseLong(op[3]), topic, 21, 0);
        }
        Thread main = Thread.currentThread(), pest = new Thread(() -> { while (true) { sleepTo(now() + 5000000); main.interrupt(); } });
        pest.setDaemon(true); pest.start();
        for (long began; (began = now()) < plan.get("until");) {
            boolean unfinished = false;
            try { subscriber.poll(Duration.ofMillis(20), Client::record); } catch (InterruptedException | ArithmeticException expected) { unfinished = true; }
            long t = now();
            if (t - last > 60000000) add(t, 0, last, 0, 0, 0, 24, 0);
            if (t - noted > 4000000 && lastKind != 8 && !unfinished) add(noted = t, 0, began, 0, 0, 0, 20, 0);
            last = t;
        }
        file.putLong(ENDING, now()); subscriber.close();
    }

    public static void main(String[] args) throws Exception {
        for (String line : Files.readAllLines(Path.of(args[2]))) { String[] w = line.split(" "); if (w[0].equals("op")) ops.add(w); else plan.put(w[0], Long.parseLong(w[1])); }
        file = FileChannel.open(Path.of(args[1]), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE).map(FileChannel.MapMode.READ_WRITE, 0, 64 + 40 * plan.get("cap"));
        file.order(ByteOrder.nativeOrder()).putLong(ID, plan.get("id")).putLong(LIFE, plan.get("life")).position(64);
        Class.forName("org.lineside.Native"); CAUSES.indexOf(Event.Cause.OTHER_KEY); // each takes 50 ms the first time
        sleepTo(plan.get("at")); file.putLong(BEGAN, now());
        if (args[0].equals("pub")) publish(); else subscribe();
        file.putLong(DONE, now());
    }
}
