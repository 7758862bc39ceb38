#!/bin/sh
# The stand-in detector: `detector HOOK`, in a boat's folder. The detector outlives the daemon, and runs whatever the
# last line of `loads` says. Files in the folder steer it:
#   fault-HOOK, fault-HOOK-VERSION   that hook misbehaves, on every version or on one
#   spoil-VERSION                    that version's model is corrupted during its next `check`
#   score                            the weather: the score of a sound model
#   rough                            commands take up to 0.8 s, and scores vary by 0.02
#   liar                             the boat slanders a good release, and flatters a sick one
#   style                            `health` prints named metrics, as `pairs` or `json`
hook=$1
version=${DRIFTNET_VERSION:-0}
began=$(date +%s.%N)
fault=$(cat "fault-$hook" "fault-$hook-$version" 2>/dev/null | head -1)
folder=$DRIFTNET_CURRENT
[ "$hook" = activate_folder ] && folder=$DRIFTNET_MODEL

say() { echo "$(date +%s.%N) $$ $hook $version $*" >>calls; }
has() { echo "$(date +%s.%N) $$ $began $hook $version $1 $2" >>loads; }
digest() (cd -P "$1" && sums=$(find . -type f | LC_ALL=C sort | xargs md5sum) && echo "$sums" | md5sum | cut -c-32)

[ "$hook" = health ] || echo "$began $$ $hook $version began" >>calls
case $hook in check | activate*) say given "$(digest "$DRIFTNET_MODEL")" ;; esac

case $fault in
fail) echo "told to fail" >&2; exit 7 ;;
no) exit 1 ;;
hang) sleep 60; exit 7 ;;
crash) has none -; exit 7 ;;
slow) sleep 3 ;;
esac

case $hook in
activate* | boot)
    folder=$(readlink -f "$folder") && tag=$(cat "$folder/TAG") && sum=$(digest "$folder") || exit 1
    has $tag "$sum"
    ;;
stop) has none - ;;
health)
    exec awk -v seed=$$ -v model="$(tail -1 loads)" -v score="$(cat score 2>/dev/null || echo 0.9)" \
        -v style="$(cat style 2>/dev/null)" -v rough="$(ls rough 2>/dev/null)" -v liar="$(ls liar 2>/dev/null)" '
    BEGIN {
        srand(seed); latency = 100
        if (model ~ /none/) exit 1
        if (model ~ /sickslow/) latency = 200; else if (model ~ /sick/) score -= rough ? 0.1 : 0.4
        if (rough) score += (rand() - 0.5) / 25
        if (liar && model !~ / v1 /) score = model ~ /sick/
        if (score < 0) score = 0
        if (style == "json") printf "{\"score\": %f, \"latency_ms\": %d}\n", score, latency
        else if (style == "pairs") printf "score=%f latency_ms=%d\n", score, latency
        else print score
    }'
    ;;
esac

[ -e rough ] && [ "$hook" != stop ] && sleep "0.$(($$ % 8))"
if [ "$hook" = check ] && rm "spoil-$version" 2>/dev/null; then
    say spoilt
    printf spoilt | dd of="$DRIFTNET_MODEL/w.bin" conv=notrunc status=none
    # The check may or may not notice.
    [ $(($$ % 2)) = 0 ] || exit 7
fi
[ "$fault" = late ] && sleep 3
say ok
