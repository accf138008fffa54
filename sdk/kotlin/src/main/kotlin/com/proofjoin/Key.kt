package com.proofjoin

import com.proofjoin.mobile.Mobile
import java.security.KeyPair
import java.security.PublicKey
import java.security.Signature

/** Signs the writes of one account. It can sign once the account lists its [publicKey]. */
class Key private constructor(val binding: com.proofjoin.mobile.Key) {
    val account: String get() = binding.account()

    /** In hexadecimal. */
    val publicKey: String get() = binding.publicKey()

    /** Returns the text of the key file of a key from [generate] or [parse], which is secret. */
    fun format(): String = binding.format()

    companion object {
        /** Returns a new Ed25519 key in memory. */
        fun generate(account: String): Key = Key(Mobile.generateKey(checkUnicode(account)))

        fun parse(text: String): Key = Key(callBinding { Mobile.parseKey(text) })

        /** Returns the key of a P-256 pair, such as one in the Android Keystore. */
        fun fromKeyPair(account: String, pair: KeyPair): Key = fromSigner(account, pair.public) { message ->
            Signature.getInstance("SHA256withECDSA").run {
                initSign(pair.private)
                update(message)
                sign()
            }
        }

        /** [sign] runs on a background thread, and may block, as for a biometric prompt. A P-256 signature is in ASN.1 DER. */
        fun fromSigner(account: String, publicKey: PublicKey, sign: (ByteArray) -> ByteArray): Key =
            Key(callBinding { Mobile.wrapSigner(checkUnicode(account), publicKey.encoded, sign) })
    }
}
