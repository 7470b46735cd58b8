package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A model of what consensus guarantees: one history, available to the coordinators that reach a majority. Proposals are
 * delayed, repeated and lost, their outcomes go unreported, local states lag, and former leaders presume to lead.
 */
final class SimulatedCommitLog {
    private static final ClusterStateMachine MACHINE = new ClusterStateMachine();
    private static final long ELECTION_INTERVAL_NANOS = 300 * MILLISECOND_NANOS;

    private final World world;
    private final SimulatedNetwork network;
    private final List<Host> voters;
    private final Observer observer;
    private final Map<String, View> views = new TreeMap<>();
    private ClusterState state = MACHINE.createInitialState();
    private String leaderName = "";

    /** Sees every applied command. */
    interface Observer {
        void handleCommand(ClusterState before, Command command, ClusterState after);
    }

    SimulatedCommitLog(World world, SimulatedNetwork network, List<Host> voters, Observer observer) {
        this.world = world;
        this.network = network;
        this.voters = voters;
        this.observer = observer;
        world.queue.schedule(0, this::holdElection);
    }

    ClusterState getState() {
        return state;
    }

    /** Returns an empty string without a leader. */
    String getLeaderName() {
        return leaderName;
    }

    CommitLog<ClusterState, Command> createView(SimulatedProcess process) {
        var view = new View(
                process,
                MACHINE.decodeState(MACHINE.encodeState(world.random.nextBoolean() ? state : ClusterState.INITIAL)));
        views.put(process.identity.name(), view);
        return view;
    }

    /** Applies an operator's command, which the operator would repeat until it succeeds. */
    void applyDirectly(Command command) {
        applyCommand(MACHINE.encodeCommand(command));
    }

    /** Gives up the commits after {@code outdated}. No coordinator may be running. */
    void replaceState(ClusterState outdated) {
        state = outdated;
    }

    private void holdElection() {
        List<String> candidates =
                voters.stream().map(voter -> voter.name).filter(this::hasQuorum).toList();
        if (!candidates.contains(leaderName)) {
            leaderName = candidates.isEmpty() ? "" : world.drawElement(candidates);
        }
        replicateState();
        world.queue.schedule(ELECTION_INTERVAL_NANOS, this::holdElection);
    }

    private boolean hasQuorum(String name) {
        return isRunning(name)
                && 2
                                * voters.stream()
                                        .filter(voter -> isRunning(voter.name) && isConnected(name, voter.name))
                                        .count()
                        > voters.size();
    }

    private boolean isRunning(String name) {
        View view = views.get(name);
        return view != null && view.process.isRunning();
    }

    private boolean isConnected(String first, String second) {
        return !network.isCut(first, second) && !network.isCut(second, first);
    }

    private void applyCommand(byte[] encoded) {
        ClusterState before = state;
        Command command = MACHINE.decodeCommand(encoded);
        state = MACHINE.apply(before, command);
        observer.handleCommand(before, command, state);
        replicateState();
    }

    private void replicateState() {
        ClusterState replicated = state;
        for (View view : views.values()) {
            if (view.reachesLeader()) {
                view.presumedLeaderName = leaderName;
                view.process.schedule(world.drawNanos(1, 20), () -> view.advanceTo(replicated));
            }
        }
    }

    private final class View implements CommitLog<ClusterState, Command> {
        final SimulatedProcess process;
        String presumedLeaderName = "";

        private ClusterState localState;
        private Runnable listener = () -> {};

        View(SimulatedProcess process, ClusterState localState) {
            this.process = process;
            this.localState = localState;
        }

        boolean reachesLeader() {
            return process.isRunning() && isConnected(process.identity.name(), leaderName) && hasQuorum(leaderName);
        }

        void advanceTo(ClusterState newState) {
            if (newState.sequence() > localState.sequence()) {
                localState = newState;
                process.schedule(0, listener);
            }
        }

        @Override
        public ClusterState getLocalState() {
            return localState;
        }

        @Override
        public void setListener(Runnable newListener) {
            listener = newListener;
        }

        @Override
        public void propose(Command command, Consumer<Optional<ClusterState>> callback) {
            byte[] encoded = MACHINE.encodeCommand(command);
            if (world.drawChance(network.duplicateProbability)) {
                world.queue.schedule(world.drawNanos(1, 5000), () -> applyCommand(encoded));
            }
            callLeader(() -> applyCommand(encoded), callback);
        }

        @Override
        public void readLinearizable(Consumer<Optional<ClusterState>> callback) {
            callLeader(() -> {}, callback);
        }

        private void callLeader(Runnable operation, Consumer<Optional<ClusterState>> callback) {
            Runnable fail = () -> process.schedule(world.drawNanos(10, 2000), () -> callback.accept(Optional.empty()));
            if (!reachesLeader() || world.drawChance(network.lossProbability)) {
                fail.run();
                return;
            }
            world.queue.schedule(
                    world.drawChance(network.delayProbability) ? world.drawNanos(10, 3000) : world.drawNanos(1, 15),
                    () -> {
                        operation.run();
                        ClusterState result = state;
                        if (world.drawChance(network.lossProbability)) {
                            fail.run();
                            return;
                        }
                        process.schedule(world.drawNanos(0.5, 10), () -> {
                            advanceTo(result);
                            callback.accept(Optional.of(localState));
                        });
                    });
        }

        @Override
        public Optional<String> getLeaderName() {
            return Optional.of(presumedLeaderName).filter(name -> !name.isEmpty());
        }
    }
}
