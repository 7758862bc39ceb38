#!/bin/sh
# The stand-in detector: `detector HOOK`, in a boat's folder. It outlives the daemon, and runs whatever the last line
# of `loads` says. A file `fault-HOOK` makes that hook misbehave, and a file `score` is the weather.
hook=$1
began=$(date +%s.%N)
fault=$(cat "fault-$hook" 2>/dev/null)
folder=$DRIFTNET_CURRENT
[ "$hook" = activate_folder ] && folder=$DRIFTNET_MODEL
[ "$hook" = health ] || echo "$began $$ $hook ${DRIFTNET_VERSION:-0} began" >>calls

has() { echo "$(date +%s.%N) $$ $began $hook ${DRIFTNET_VERSION:-0} $1 $2" >>loads; }

case $fault in
fail) echo "told to fail" >&2; exit 7 ;;
hang) sleep 60; exit 7 ;;
crash) has none -; exit 7 ;;
slow) sleep 3 ;;
esac

case $hook in
activate* | boot)
    cd -P "$folder" && tag=$(cat TAG) && sums=$(md5sum *) && sum=$(echo "$sums" | md5sum) && cd "$OLDPWD" || exit 1
    has $tag "${sum%% *}"
    ;;
stop) has none - ;;
health)
    case $(tail -1 loads) in
    *sick*) echo 0.50 ;;
    *none*) exit 1 ;;
    *) cat score 2>/dev/null || echo 0.90 ;;
    esac
    exit 0
    ;;
esac

[ "$fault" = late ] && sleep 3
echo "$(date +%s.%N) $$ $hook ${DRIFTNET_VERSION:-0} ok" >>calls
