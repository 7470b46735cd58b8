# Sourced by the scripts in this directory. Exports JAVA_HOME as a JDK of the required version or later.
# shellcheck shell=bash

readonly REQUIRED_JAVA_VERSION=25

# Reads the version from the `release` file, because starting a JVM to ask costs more than the rest of the launcher.
is_supported_jdk() {
    local line
    [[ -x $1/bin/java && -r $1/release ]] || return 1
    while IFS= read -r line; do
        if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
            ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION))
            return
        fi
    done <"$1/release"
    return 1
}

export_java_home() {
    local candidate path_java
    path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || path_java=
    for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" "${CONDA_PREFIX:-}/lib/jvm" \
        /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
        "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
        if is_supported_jdk "$candidate"; then
            export JAVA_HOME=$candidate
            return
        fi
    done
    echo "tickgraph: found no JDK $REQUIRED_JAVA_VERSION or later. Install one, or set JAVA_HOME to its directory." >&2
    exit 1
}

export_java_home
