// What gobind's JNI code uses of the Android NDK, for a desktop JVM.
#include <jni.h>
#include <stdio.h>

#define __android_log_print(priority, tag, ...) fprintf(stderr, __VA_ARGS__)

// A desktop JVM does not exit while a thread of Go is attached, unless that is a daemon.
#define AttachCurrentThread(vm, env, arguments) AttachCurrentThreadAsDaemon(vm, (void **)(env), arguments)
