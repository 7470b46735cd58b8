# Sourced by the scripts in this directory. Binds a start-up cache to its build, by a file CACHE.cksum beside it.
# The JVM uses the cached classes of jars that have changed, and does not detect damage in all parts of a cache.
# shellcheck shell=bash

# Prints a checksum of the JDK's version and of all jars in the directory $1.
compute_build_checksum() (
    cd "$1" || return
    { cksum <"$JAVA_HOME/release" && cksum tickgraph.jar lib/*.jar; } | LC_ALL=C sort | cksum
)

# Prints the content of CACHE.cksum for the cache $1 and the build checksum $2.
format_cache_checksums() {
    echo "$2 $(cksum <"$1")"
}

is_cache_valid() {
    [[ $(<"$1.cksum") == "$(format_cache_checksums "$1" "$(compute_build_checksum "${1%/*}")")" ]]
}
