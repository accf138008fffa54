# An app's screens, and phones

What a phone app could not do at 57db603. Most figures are one to three runs on a busy guest.

Tried as a new user would, with 30 rows a screen. Notifications, threads, search by hashtag and profiles take 16 to 50 KB.
The following timeline, among 1 million users who post 100 times a second:

| Follows | First read, KB | Refresh after 60 s, KB down and up | Server; Go client, ms | Hermes, s |
|--:|--:|--:|--:|--:|
| 50 | 43 | 25, 7 | 0.8; 0.7 | 0.15 |
| 500 | 284 | 171, 28 | 2.5; 3.7 | 0.5 |
| 2,000 | 911 | 492, 86 | 10; 12 | 1.45 |

The page itself is 5 KB as compressed JSON. The rest proves, author by author, that nothing newer exists. An alternative
keeps that guarantee: each time bucket (4, 32, 256 and 2,048 s) commits a Golomb-coded set of the authors who posted in
it, and only authors that a set may contain need a range proof. The executor falls back to the merge where that is smaller.
A *model*, in KB of proof without the follow list, for uniform and for popular follows:

| Users; posts/s | Follows | Today | First read | Refresh after 60 s |
|---|--:|--:|--:|--:|
| 1 million; 100 | 500 | 255 | 87; 18 | 13; 18 |
| 1 million; 100 | 2,000 | 889 | 40; 15 | 18; 15 |
| 30 million; 100 | 500 | 336 | 336; 101 | 12; 14 |
| 30 million; 3,100 | 500 | 336 | 336; 97 | 228; 97 |

- Hermes 0.12, the engine of React Native, starts the TypeScript SDK in 1.8 to 2.3 s on a server CPU, and needs 0.65 s for each new root.
  The Go SDK starts in 4, 22 and 271 ms with 4, 60 and 1,000 voters.
- `gobind` skips `Session.Query`, `Write` and `Watch`. A small facade worked from Java through JNI, in 8.8 MB.
- P-256 keys and non-extractable keys are refused. Offline, nothing can be read or queued, and a restored session downloads 613 KB where a live one needs 0.8.
- A new account stored 88,000 posts in 5 s. An author can rewrite a liked post. A compare-and-set counter with 20 writers applied 49 of 980 writes.
