import assert from "node:assert/strict";
import { test } from "node:test";
import { ChangePageSizer } from "../src/client/change_page_size.js";

test("the key limit doubles up to the keys of a plain page", () => {
  const sizer = new ChangePageSizer(1);
  sizer.addFailure(10_000, 10_000, true);
  for (let keyLimit = 1; keyLimit < 4096; keyLimit *= 2) {
    assert.equal(sizer.keyLimit, keyLimit);
    sizer.addPage(true, 1, 10_000, 5000);
  }
  assert.deepEqual([sizer.keyLimit, sizer.window], [0, 0]);
});
