package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.TestEnvironment;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;

/** Blob nodes and catalogs on a simulated clock and network. */
final class BlobCluster implements LiveNodes {
    static final long LINK_BYTES_PER_SECOND = 150_000_000;

    final Random random;
    final List<Member> workers = new ArrayList<>();
    final List<Member> coordinators = new ArrayList<>();
    final List<List<BlobRef>> inputGroups = new ArrayList<>();
    final List<List<BlobRef>> derivedGroups = new ArrayList<>();
    final List<List<BlobRef>> optionalGroups = new ArrayList<>();
    final Set<String> busyCoordinatorNames = new HashSet<>();
    final Set<BlobClaim> endedClaims = new HashSet<>(Set.of(BlobClaim.NONE));
    final Set<String> drainedNames = new HashSet<>();
    /** The deliveries of the messages that match {@link #withheld}. */
    final List<Runnable> withheldDeliveries = new ArrayList<>();

    Predicate<Message> withheld = _ -> false;
    /** The probability of loss, and separately of duplication and of a long delay. */
    double messageFaultProbability;

    long linkBytesPerSecond = LINK_BYTES_PER_SECOND;
    int leaderCount = 1;
    long messageCount;
    long traceHash;
    long nowNanos = -SECONDS.toNanos(7);

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private final Map<String, Member> membersByAddress = new HashMap<>();
    private final RecordCodec<BlobMessage> codec = RecordCodec.create(BlobMessage.class);
    private final List<String> coordinatorAddresses;
    private long eventCount;

    private record Event(long nanos, long sequence, Runnable action) {}

    BlobCluster(long seed, int coordinatorCount, int machineCount, int workersPerMachine) {
        random = new Random(seed);
        coordinatorAddresses = IntStream.range(0, coordinatorCount)
                .mapToObj(index -> "c" + index)
                .toList();
        coordinatorAddresses.forEach(name -> coordinators.add(new Member(name, name, new FaultyDisk(random))));
        for (int index = 0; index < machineCount * workersPerMachine; index++) {
            workers.add(new Member("w" + (10_000 + index), "m" + index / workersPerMachine, new FaultyDisk(random)));
        }
        runMaintenance();
        runFor(Duration.ofSeconds(4));
    }

    @Override
    public List<NodeIdentity> getWorkers() {
        return workers.stream()
                .filter(Member::isLive)
                .map(member -> member.identity)
                .toList();
    }

    @Override
    public List<NodeIdentity> getCoordinators() {
        return coordinators.stream()
                .filter(Member::isLive)
                .map(member -> member.identity)
                .toList();
    }

    @Override
    public List<String> getDrainedNames() {
        return drainedNames.stream().sorted().toList();
    }

    void runFor(Duration duration) {
        var elapsed = new AtomicBoolean();
        addEvent(duration.toNanos(), () -> elapsed.set(true));
        runUntil(elapsed::get, duration);
    }

    void runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.remove();
            nowNanos = event.nanos();
            assertTrue(nowNanos <= deadlineNanos, () -> "The condition is false after timeout=" + timeout);
            event.action().run();
        }
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil(() -> !results.isEmpty(), Duration.ofMinutes(3));
        return results.getFirst();
    }

    boolean replicateBlobs(List<BlobRef> blobs) {
        return this.<Boolean>awaitResult(
                callback -> coordinators.getLast().catalog.replicateBlobs(blobs, callback));
    }

    List<Member> findHoldingWorkers(BlobRef blob) {
        return workers.stream().filter(worker -> worker.disk.holdsDurably(blob)).toList();
    }

    long countHoldingMachines(BlobRef blob) {
        return findHoldingWorkers(blob).stream()
                .map(worker -> worker.identity.machine())
                .distinct()
                .count();
    }

    int countFiles() {
        return membersByAddress.values().stream()
                .mapToInt(member -> member.disk.getFileCount())
                .sum();
    }

    Member restartMember(Member member, FaultyDisk disk) {
        member.isCrashed = true;
        var restarted = new Member(member.identity.name(), member.identity.machine(), disk);
        Collections.replaceAll(workers, member, restarted);
        Collections.replaceAll(coordinators, member, restarted);
        return restarted;
    }

    static byte[] generateContent(long seed, int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new SplittableRandom(seed).nextBytes(content);
        return content;
    }

    /** The state is read now and passed to a paused leader only when it resumes. */
    private void runMaintenance() {
        long stateSequence = eventCount;
        var inputs = List.copyOf(inputGroups);
        var derived = List.copyOf(derivedGroups);
        var optional = List.copyOf(optionalGroups);
        for (Member leader : coordinators.subList(0, leaderCount)) {
            if (!leader.isReadingState) {
                leader.isReadingState = true;
                leader.schedule(0, () -> {
                    leader.isReadingState = false;
                    leader.catalog.maintainBlobs(
                            stateSequence,
                            inputs,
                            derived,
                            optional,
                            busyCoordinatorNames,
                            endedClaims::contains,
                            true);
                });
            }
        }
        addEvent(SECONDS.toNanos(1), this::runMaintenance);
    }

    private void addEvent(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    /** One incarnation of a process. */
    final class Member implements TestEnvironment {
        final NodeIdentity identity;
        final FaultyDisk disk;
        final BlobNode node;
        final BlobCatalog catalog;
        long sentBytes;
        long maxTaskNanos = MILLISECONDS.toNanos(2);
        boolean isCrashed;
        private boolean isReadingState;
        private long pausedAtNanos = nowNanos;
        private long resumeAtNanos = nowNanos;
        private long egressFreeAtNanos = nowNanos;
        private long ingressFreeAtNanos = nowNanos;

        Member(String name, String machine, FaultyDisk disk) {
            this.disk = disk;
            identity = new NodeIdentity(name, machine, name, random.nextLong());
            node = new BlobNode(this, disk, identity, coordinatorAddresses);
            catalog = new BlobCatalog(this, identity, BlobCluster.this);
            membersByAddress.put(name, this);
            node.start(() -> {});
            if (coordinatorAddresses.contains(name)) {
                catalog.start();
            }
        }

        void pauseFor(Duration duration) {
            pausedAtNanos = nowNanos;
            resumeAtNanos = nowNanos + duration.toNanos();
        }

        /** A pause is detected after two seconds. */
        boolean isLive() {
            return !isCrashed && (nowNanos >= resumeAtNanos || nowNanos - pausedAtNanos < SECONDS.toNanos(2));
        }

        BlobRef storeBlob(byte[] content) {
            return awaitResult(callback -> node.storeBlob(output -> output.write(content), callback, Assertions::fail));
        }

        Optional<byte[]> readBlob(BlobRef blob) {
            return awaitResult(callback -> node.mapBlob(
                    blob,
                    mapping -> callback.accept(Optional.of(mapping.getSegment().toArray(ValueLayout.JAVA_BYTE))),
                    _ -> callback.accept(Optional.empty())));
        }

        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public void schedule(long delayNanos, Runnable callback) {
            addEvent(delayNanos, () -> {
                if (nowNanos < resumeAtNanos) {
                    schedule(resumeAtNanos - nowNanos, callback);
                } else if (!isCrashed) {
                    callback.run();
                }
            });
        }

        @Override
        public void send(String address, Message message) {
            byte[] encoded = codec.encode((BlobMessage) message);
            messageCount++;
            sentBytes += encoded.length;
            traceHash = Hashing.mix64(traceHash + nowNanos + address.hashCode() + Arrays.hashCode(encoded));
            Member receiver = Objects.requireNonNull(membersByAddress.get(address));
            Runnable delivery = () -> deliverMessage(address, codec.decode(encoded));
            if (withheld.test(message)) {
                withheldDeliveries.add(delivery);
            } else if (message.getPriority() == Message.Priority.BULK) {
                long transferNanos = SECONDS.toNanos(encoded.length) / linkBytesPerSecond;
                egressFreeAtNanos = Math.max(nowNanos, egressFreeAtNanos) + transferNanos;
                addEvent(egressFreeAtNanos - transferNanos - nowNanos, () -> {
                    receiver.ingressFreeAtNanos = Math.max(nowNanos, receiver.ingressFreeAtNanos) + transferNanos;
                    addEvent(receiver.ingressFreeAtNanos - nowNanos, delivery);
                });
            } else {
                delivery.run();
            }
        }

        private void deliverMessage(String address, BlobMessage message) {
            int copyCount = (drawMessageFault() ? 0 : 1) + (drawMessageFault() ? 1 : 0);
            for (int copy = 0; copy < copyCount; copy++) {
                addEvent(random.nextLong(MILLISECONDS.toNanos(drawMessageFault() ? 20_000 : 2)), () -> {
                    Member receiver = Objects.requireNonNull(membersByAddress.get(address));
                    receiver.schedule(0, () -> {
                        receiver.node.handleMessage(identity.address(), message);
                        receiver.catalog.handleMessage(identity.address(), message);
                    });
                });
            }
        }

        private boolean drawMessageFault() {
            return random.nextDouble() < messageFaultProbability;
        }

        @Override
        public long getQueuedBytes(String address) {
            return 0;
        }

        @Override
        public <T> void submit(
                Environment.Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
            schedule(random.nextLong(maxTaskNanos), () -> {
                long completionNanos = random.nextLong(maxTaskNanos);
                try {
                    T result = task.call();
                    schedule(completionNanos, () -> onSuccess.accept(result));
                } catch (IOException failure) {
                    schedule(completionNanos, () -> onFailure.accept(failure));
                } catch (Exception unexpected) {
                    throw new AssertionError(unexpected);
                }
            });
        }
    }
}
