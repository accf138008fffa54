#!/usr/bin/env bash
# Builds package mobile for a JVM on Linux into target/binding: libgojni.so, and its Java classes in java/.
# It is the code that `gomobile bind` compiles for Android, with jvm/ in place of the NDK.
set -euo pipefail
cd "$(dirname "$0")"
output_directory=$PWD/target/binding
java_home=$(dirname "$(dirname "$(realpath "$(command -v javac)")")")

# The generated package must be inside the module. The go command ignores its name in ./... patterns.
generated=$PWD/_generated
rm -rf "$generated" "$output_directory/java"
go tool gobind -lang=go,java -javapkg=com.proofjoin -outdir="$generated" github.com/proofjoin/proofjoin/mobile
mkdir -p "$output_directory"
cp -r "$generated/java" jvm/java "$output_directory"

cd "$generated/src/gobind"
for file in *_android.{c,go}; do
  mv "$file" "${file/_android/_linux}"
done
sed -i 's/#cgo LDFLAGS: -llog//; s/#cgo android /#cgo /' ./*.go
CGO_CFLAGS="-O2 -I$generated/../jvm -I$java_home/include -I$java_home/include/linux" \
  go build -buildmode=c-shared -ldflags='-s -w' -o "$output_directory/libgojni.so" .
