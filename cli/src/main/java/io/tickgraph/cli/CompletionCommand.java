package io.tickgraph.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        description = {"Print a completion script for bash and zsh.", "Enable it with: source <(tickgraph completion)"})
final class CompletionCommand implements Runnable {
    @Override
    public void run() {
        System.out.println(AutoComplete.bash("tickgraph", Main.createCommandLine()));
    }
}
