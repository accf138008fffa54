package android.content;

/** The only Android class that gobind's Java code names, for a desktop JVM. */
public abstract class Context {}
