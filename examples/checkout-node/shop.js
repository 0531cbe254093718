// The data and the prices of ../checkout/README.md, as ordinary objects and
// strings on V8's heap.
import { createHash } from 'node:crypto';
import { detailBytes, showOf } from './settings.js';

const wrap = (x) => BigInt.asUintN(64, x);

function mix(x) {
  x = wrap(x + 0x9e3779b97f4a7c15n);
  x = wrap((x ^ (x >> 30n)) * 0xbf58476d1ce4e5b9n);
  x = wrap((x ^ (x >> 27n)) * 0x94d049bb133111ebn);
  return x ^ (x >> 31n);
}

const scratch = Buffer.alloc(8);

// word reads the jth 64-bit word of a string of bytes.
function word(text, j) {
  for (let i = 0; i < 8; i++) scratch[i] = text.charCodeAt(8 * j + i);
  return scratch.readBigUInt64LE();
}

// writeTerms makes up text that compresses about as well as prose.
const vocabulary = new DataView(new ArrayBuffer(8 * 1024));
for (let i = 0; i < vocabulary.byteLength; i++) {
  vocabulary.setUint8(i, i % 8 < 4 + ((i >> 3) % 4) ? 97 + Number(mix(BigInt(i)) % 26n) : 32);
}

function writeTerms(view, at, state) {
  while (at < detailBytes) {
    state = (Math.imul(state, 1664525) + 1013904223) | 0;
    const entry = state >>> 22;
    view.setUint32(at, vocabulary.getUint32(8 * entry));
    view.setUint32(at + 4, vocabulary.getUint32(8 * entry + 4));
    at += 5 + (entry % 4);
  }
}

// listVersions goes back from the latest version to one that changed every offer, and has no share.
function listVersions({ seed, version, changes }) {
  return [undefined, ...changes].reverse().map((share, age) => {
    const number = wrap(version - BigInt(age));
    return { share, dataKey: mix(mix(seed) ^ number), versionText: String(number) };
  });
}

function changes({ share, dataKey }, i) {
  return share === undefined || mix(wrap(mix(dataKey ^ BigInt(i)) - 1n)) % 1_000_000n < share;
}

export class Shop {
  #bySKU = new Map();

  constructor(settings) {
    const { offers, sealWords } = (this.settings = settings);
    const venues = Array.from({ length: 64 }, (_, i) => ({ name: `Hall ${i}`, feeCents: 100 + 25 * i }));
    const versions = listVersions(settings);
    const buffer = Buffer.alloc(detailBytes + 8);
    const view = new DataView(buffer.buffer);
    for (let n = 0; n < offers; n++) {
      const [first, size] = showOf(settings, n);
      const i = first + (((n - first) * 1_000_003) % size); // a large prime visits every offer of a show once, and scatters neighbours
      const { dataKey, versionText } = versions.find((version) => changes(version, i));
      const base = mix(dataKey ^ BigInt(i));
      for (let j = 0; j < sealWords; j++) view.setBigUint64(8 * j, mix(wrap(base + BigInt(j))), true);
      writeTerms(view, 8 * sealWords, Number(base & 0x7fffffffn));
      this.#bySKU.set(`LARK-${i}`, {
        venue: venues[Number((base >> 32n) % 64n)],
        priceCents: 1500 + Number(base % 18500n),
        version: versionText,
        sold: 0,
        details: buffer.toString('latin1', 0, detailBytes), // a seal of random bytes, then the terms
      });
    }
  }

  #find(i) {
    return this.#bySKU.get(`LARK-${i}`);
  }

  sell(key, quantity) {
    const { lookups, writes } = this.settings;
    const [offers, words] = [BigInt(this.settings.offers), BigInt(this.settings.randomWords)];
    const versions = [];
    let [i, state, totalCents] = [key % offers, mix(key), 0];
    const [first, size] = showOf(this.settings, Number(i)).map(BigInt);
    const venue = this.#find(i).venue.name;
    while (versions.length < lookups) {
      const offer = this.#find(i);
      totalCents += (offer.priceCents + offer.venue.feeCents) * quantity;
      versions.push(offer.version);
      state = mix(state ^ word(offer.details, Number(state % words)));
      i = first + (state % size);
    }
    const digest = state.toString(16).padStart(16, '0');
    for (let n = 0; n < writes; n++) {
      state = mix(state);
      this.#find(first + (state % size)).sold += quantity;
    }
    return { totalCents, digest, versions, venue };
  }

  // reprice takes lines of an offer's number and its new price in cents.
  reprice(list) {
    for (const line of list.split('\n').filter((text) => text.trim())) {
      const [, i, cents] = /^\s*(\d+) (\d{1,9})\s*$/.exec(line) ?? [];
      const offer = this.#find(i);
      if (!offer) throw new Error(`"${line.slice(0, 40)}" is not an offer below ${this.settings.offers}, a space and a price in cents`);
      offer.priceCents = Number(cents);
    }
  }

  checksum(from, count) {
    const hash = createHash('sha256');
    const end = Math.min(from + count, this.settings.offers);
    for (let i = from; i < end; i++) {
      const { venue, priceCents, version, details } = this.#find(i);
      hash.update(`${venue.name} ${venue.feeCents} ${priceCents} ${version} `).update(details, 'latin1');
    }
    return { offers: Math.max(end - from, 0), checksum: hash.digest('hex').slice(0, 16) };
  }
}
