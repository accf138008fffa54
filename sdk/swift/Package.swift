// swift-tools-version:5.9
import PackageDescription

let package = Package(
  name: "Proofjoin",
  platforms: [.iOS(.v14)],
  products: [.library(name: "Proofjoin", targets: ["Proofjoin"])],
  targets: [
    // docs/mobile.md has the command that builds it.
    .binaryTarget(name: "Mobile", path: "Mobile.xcframework"),
    .target(name: "Proofjoin", dependencies: ["Mobile"]),
  ]
)
