package io.tickgraph.cli;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.reference.ModelFailureException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. Exit status 2 means invalid input, and 1 any other failure. */
@Command(
        name = "tickgraph",
        description = "Runs graph simulations on a cluster, with results that do not depend on failures.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        sortSynopsis = false,
        usageHelpWidth = 110)
public final class Main {
    /** What the JVM substitutes for bytes that it cannot decode. A path that contains it names another file. */
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private Main() {}

    public static void main(String[] arguments) {
        Thread.setDefaultUncaughtExceptionHandler(new OutOfMemoryHandler());
        if (arguments.length > 0) {
            ClientPreloader.startLoading(arguments[0]);
        }
        for (String text : Stream.concat(Stream.of(System.getProperty("user.dir")), Stream.of(arguments))
                .toList()) {
            if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                System.err.println("error: '" + text + "' is not valid in the locale's encoding, "
                        + System.getProperty("native.encoding") + ". Rename it, or set LC_ALL to a matching locale.");
                System.exit(ExitCode.USAGE);
            }
        }
        try {
            int exitStatus = createCommandLine(arguments).execute(arguments);
            if (System.out.checkError()) {
                System.err.println("error: Cannot write to stdout, so the command's output is incomplete");
                exitStatus = Math.max(exitStatus, ExitCode.SOFTWARE);
            }
            System.exit(exitStatus);
        } catch (Error error) {
            // The threads that a server has started would keep the JVM alive.
            exitWithError(error);
        }
    }

    static void exitWithError(Throwable error) {
        if (error instanceof OutOfMemoryError) {
            System.err.println(OutOfMemoryHandler.formatMessage(String.valueOf(error.getMessage())));
        } else {
            error.printStackTrace(System.err);
        }
        System.exit(ExitCode.SOFTWARE);
    }

    /** Creates the parser for {@code arguments}. To start quickly, it omits the subcommands that they do not name. */
    public static CommandLine createCommandLine(String... arguments) {
        List<Class<?>> commands = Subcommands.listCommands();
        List<Class<?>> namedCommands = commands.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        var commandLine = new CommandLine(new Main());
        (namedCommands.isEmpty() ? commands : namedCommands).forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
                .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command.getErr()));
    }

    private static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        PrintWriter errorOutput = command.getErr();
        errorOutput.println("error: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, errorOutput);
        errorOutput.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
        return ExitCode.USAGE;
    }

    /** Prints a stack trace only for a defect; invalid input and I/O failures get a message. */
    static int reportFailure(Exception exception, PrintWriter errorOutput) {
        Throwable failure =
                exception instanceof UncheckedIOException ? Objects.requireNonNull(exception.getCause()) : exception;
        String invalidInputMessage = switch (failure) {
            case InvalidInputException invalidInput -> invalidInput.getMessage();
            case ModelFailureException model
            when model.getCause() instanceof InvalidInputException cause -> cause.getMessage();
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case FileAlreadyExistsException existing -> existing.getFile() + ": file exists";
            default -> null;
        };
        if (invalidInputMessage != null) {
            errorOutput.println("error: " + invalidInputMessage);
            return ExitCode.USAGE;
        }
        if (failure instanceof IOException && failure.getMessage() != null) {
            errorOutput.println("error: " + failure.getMessage());
        } else if (failure instanceof ModelFailureException && failure.getCause() != null) {
            errorOutput.println("error: " + failure.getMessage());
            failure.getCause().printStackTrace(errorOutput);
        } else {
            failure.printStackTrace(errorOutput);
        }
        return ExitCode.SOFTWARE;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Main.class.getPackage().getImplementationVersion();
            return new String[] {"tickgraph " + Objects.requireNonNullElse(version, "(unpackaged)")};
        }
    }
}
