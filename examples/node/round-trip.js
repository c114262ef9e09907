// Saves each argument as a batch, and reads them back. Made from proto/ alone, with no library of Tallyrun's.
//
//   node round-trip.js ADDRESS PRODUCER_KEY_FILE TEXT...
import { createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const [address, keyFile, ...texts] = process.argv.slice(2);
if (texts.length === 0) {
  console.error("usage: node round-trip.js ADDRESS PRODUCER_KEY_FILE TEXT...");
  process.exit(2);
}

const { Submission, Delivery } = grpc.loadPackageDefinition(
  protoLoader.loadSync(["tallyrun/v1/submission.proto", "tallyrun/v1/delivery.proto"], {
    includeDirs: [fileURLToPath(new URL("../../proto", import.meta.url))],
    longs: String, // 64 bits do not fit a Number
    defaults: true,
  }),
).tallyrun.v1;
const options = { "grpc.max_receive_message_length": 32 << 20, "grpc.enable_http_proxy": 0 };
const submission = new Submission(address, grpc.credentials.createInsecure(), options);
const delivery = new Delivery(address, grpc.credentials.createInsecure(), options);

// A key file holds an Ed25519 seed in hexadecimal. This prefix makes it PKCS #8 (RFC 8410).
function readKey(file) {
  const key = Buffer.from("302e020100300506032b657004220420" + readFileSync(file, "ascii").trim(), "hex");
  return createPrivateKey({ key, format: "der", type: "pkcs8" });
}

const callOnce = (method, request) => promisify(submission[method]).call(submission, request);
const call = (method, request) => persist(() => callOnce(method, request));

// Repeats the very same requests while the node is away or busy. A batch is never saved twice.
async function persist(attempt) {
  for (const giveUpAt = Date.now() + 60_000; ; ) {
    try {
      return await attempt();
    } catch (error) {
      const passing = [grpc.status.UNAVAILABLE, grpc.status.RESOURCE_EXHAUSTED].includes(error.code);
      if (!passing || Date.now() > giveUpAt) throw error;
      await sleep(Number(error.metadata.get("retry-after-ms")[0] ?? 100));
    }
  }
}

function signedBatch(key, identity, producer, producerSequence, payload) {
  const numbers = Buffer.alloc(16);
  numbers.writeUInt32LE(identity.member, 0);
  numbers.writeUInt32LE(producer, 4);
  numbers.writeBigUInt64LE(producerSequence, 8);
  const digest = createHash("sha256").update("tallyrun batch v2").update(identity.network).update(numbers);
  for (let start = 0; start < payload.length; start += 4096) {
    digest.update(createHash("sha256").update(payload.subarray(start, start + 4096)).digest());
  }
  const signature = sign(null, digest.digest(), key);
  return { producer, producerSequence: String(producerSequence), signature, payload };
}

// Until its commit a batch can be lost with the node's disk, so after a break it is sent again.
function commit(batch) {
  return persist(async () => {
    const receipt = await callOnce("submit", { batch });
    const { producer, producerSequence } = batch;
    const { moved } = await callOnce("await", { receipt, level: "LEVEL_COMMITTED", producer, producerSequence });
    return moved ?? receipt;
  });
}

async function save(key) {
  const publicKey = createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32);
  const producer = (await call("describe", {})).producers.find((each) => each.publicKey.equals(publicKey));
  if (!producer) throw new Error("the roster has no such key among this member's producers");
  const identity = await call("describe", { producer: producer.id });

  const receipts = [];
  let sequence = BigInt(identity.producerSequenceFresh);
  for (const text of texts) {
    const batch = signedBatch(key, identity, producer.id, sequence++, Buffer.from(text));
    receipts.push(await commit(batch));
  }
  return receipts;
}

async function printBetween({ origin, sequence: nextSequence }, last) {
  const responses = delivery.subscribe({ origins: [origin], cursor: { positions: [{ origin, nextSequence }] } });
  for await (const { runs, faults } of responses) {
    if (faults.length > 0) throw new Error(faults[0].message);
    for (const run of runs) {
      for (const [index, batch] of run.batches.entries()) {
        const sequence = BigInt(run.firstSequence) + BigInt(index);
        console.log(`${origin}:${sequence} ${batch.payload}`);
        if (sequence === BigInt(last.sequence)) return responses.cancel();
      }
    }
  }
}

const receipts = await save(readKey(keyFile));
await printBetween(receipts[0], receipts.at(-1));
submission.close();
delivery.close();
