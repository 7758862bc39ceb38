#!/bin/sh
# The stand-in for a cloud's signer: `signer.sh KEY`, in a shore's identity folder. The shore's file `fault-signer` steers it.
fault=$(cat ../fault-signer 2>/dev/null)
echo "$(date +%s.%N) ${fault:-sound}" >>../signings
case $fault in
fail) echo "told to fail" >&2; exit 7 ;;
killed) kill -9 $$ ;;
hang) exec sleep 60 ;;
wrong) exec head -c 64 /dev/urandom ;;
esac
exec openssl pkeyutl -sign -inkey "$1" -rawin -in /dev/stdin
