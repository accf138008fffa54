package com.proofjoin

import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.runBlocking
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.Json
import kotlinx.serialization.json.decodeFromJsonElement
import kotlinx.serialization.json.encodeToJsonElement
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.ResponseBody.Companion.toResponseBody
import java.io.File
import java.util.concurrent.atomic.AtomicLong
import kotlin.system.measureNanoTime

@Serializable
private data class AppSettings(val names: List<String>, val limit: Long? = null, val isEnabled: Boolean = false)

/** Loads the classes of Kotlin's own libraries, as an app that uses them has. It calls nothing of the SDK. */
private suspend fun loadKotlinLibraries() {
    val text = Json.encodeToJsonElement(AppSettings(listOf("a"), 1, true)).toString()
    Json.decodeFromJsonElement<AppSettings>(Json.parseToJsonElement(Json.encodeToString(Json.decodeFromString<AppSettings>(text))))
    flow { emit(delay(1)) }.first()
}

/**
 * Prints the milliseconds of a new process's first feeds, without the time of their requests. The arguments are a cluster.json, one of
 * its endpoints, a topic, a new directory and optionally `--load-libraries`. It trusts the wall clock, so that each feed is one
 * request, which overlaps no computation.
 */
fun main(arguments: Array<String>) = runBlocking {
    val (clusterPath, endpoint, topic, directory) = arguments
    val networkNanoseconds = AtomicLong()
    val httpClient = OkHttpClient.Builder().addInterceptor { chain ->
        val start = System.nanoTime()
        val response = chain.proceed(chain.request())
        val body = response.body.bytes()
        networkNanoseconds.addAndGet(System.nanoTime() - start)
        response.newBuilder().body(body.toResponseBody()).build()
    }.build()
    // An app has loaded its HTTP stack already.
    httpClient.newCall(Request.Builder().url("$endpoint/v1/status").build()).execute().close()
    if ("--load-libraries" in arguments) loadKotlinLibraries()
    val clusterJson = File(clusterPath).readText()

    suspend fun measure(name: String, action: suspend () -> Unit) {
        networkNanoseconds.set(0)
        print("$name %.1f; ".format((measureNanoTime { action() } - networkNanoseconds.get()) / 1e6))
    }

    lateinit var session: Session
    val options = Options(endpoints = listOf(endpoint), trustWallClock = true)
    measure("library") { generateId() }
    measure("session") { session = Session(clusterJson, openDirectoryStorage(File(directory)), options, httpClient) }
    measure("first feed") { check(session.readFeed(FeedQuery(topic = topic)).posts.size == 100) }
    measure("refresh") { session.readFeed(FeedQuery(topic = topic)) }
    session.close()
    println()
}
