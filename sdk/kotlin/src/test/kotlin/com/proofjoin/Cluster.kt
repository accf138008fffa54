package com.proofjoin

import java.io.File
import kotlin.concurrent.thread

/** Real replica processes in [directory], from target/proofjoin. */
class Cluster(directory: File, replicaCount: Int) : AutoCloseable {
    private val process: Process

    init {
        val initialization = start("init", "--dir", directory.path, "--replicas", "$replicaCount", "--memory", "512MiB")
        val output = initialization.inputStream.bufferedReader().readText()
        check(initialization.waitFor() == 0) { output }
        process = start("up", "--dir", directory.path)
        Runtime.getRuntime().addShutdownHook(thread(start = false) { process.destroy() })
        val reader = process.inputStream.bufferedReader()
        check(generateSequence(reader::readLine).any { it.startsWith("ready") }) { "the cluster exited before it was ready" }
    }

    val json: String = directory.resolve("cluster.json").readText()
    val adminKey: Key = Key.parse(directory.resolve("admin.key").readText())

    private fun start(vararg arguments: String) =
        ProcessBuilder("target/proofjoin", "cluster", *arguments).redirectErrorStream(true).start()

    override fun close() {
        process.destroy()
        process.waitFor()
    }
}
