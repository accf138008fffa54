package com.proofjoin.example

import com.proofjoin.ErrorCode
import com.proofjoin.Feed
import com.proofjoin.FeedQuery
import com.proofjoin.Key
import com.proofjoin.ProofjoinException
import com.proofjoin.Session
import com.proofjoin.Social
import com.proofjoin.generateId
import com.proofjoin.openDirectoryStorage
import kotlinx.coroutines.runBlocking
import java.io.File
import kotlin.time.Duration.Companion.days

/** What a screen of an app does when it opens: show the last page at once, send what the user wrote, and refresh. */
suspend fun showTopic(session: Session, key: Key, newText: String?, show: (String) -> Unit) {
    val query = FeedQuery(topic = "kotlin", viewer = key.account, limit = 10)
    val outbox = session.getOutbox(key.account)
    fun showFeed(feed: Feed) {
        show(if (feed.info.isCached) "Saved page of ${feed.info.rootTime}:" else "Verified page:")
        feed.posts.forEach { show("  ${it.author?.name ?: it.owner}: ${it.text}") }
    }

    session.readCachedFeed(query, maxAge = 7.days)?.let(::showFeed)
    if (newText != null) outbox.enqueue(newText, Social.putPost(generateId(), key.account, query.topic, newText))
    try {
        outbox.flush(key) { show(if (it.reason.isEmpty()) "Sent: ${it.label}" else "Rejected as ${it.reason}: ${it.label}") }
        showFeed(session.readFeed(query))
    } catch (exception: ProofjoinException) {
        if (exception.code !in setOf(ErrorCode.UNAVAILABLE, ErrorCode.CLOCK_SKEW, ErrorCode.STALE_ROOT)) throw exception
        show("Offline. Unsent: ${outbox.listPending().map { it.label }}")
    }
}

fun main(arguments: Array<String>) = runBlocking {
    require(arguments.size in 3..4) { "expected the arguments CLUSTER_JSON KEY_FILE STORAGE_DIRECTORY [TEXT]" }
    val (clusterFile, keyFile, directory) = arguments.map(::File)
    Session(clusterFile.readText(), openDirectoryStorage(directory)).use { session ->
        showTopic(session, Key.parse(keyFile.readText()), arguments.getOrNull(3), ::println)
    }
}
