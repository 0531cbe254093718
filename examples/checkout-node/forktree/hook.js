// Gives a clone random numbers of its own. Import it before anything that might
// keep a reference to Math.random.
import { randomFillSync, randomInt, randomUUID } from 'node:crypto';
import { fileURLToPath } from 'node:url';

// V8's generator cannot be reseeded, so Math.random draws from OpenSSL's.
const pool = new Uint32Array(512);
let left = 0;
Math.random = () => {
  if (left === 0) left = randomFillSync(pool).length;
  return (pool[--left] * 2 ** 21 + (pool[--left] >>> 11)) / 2 ** 53;
};

export function reseed() {
  process.dlopen({ exports: {} }, fileURLToPath(new URL('reseed.node', import.meta.url)));
  // Use up what was drawn ahead: by us, and by Node.js for these two.
  left = 0;
  for (let i = 0; i < 128; i++) randomUUID();
  for (let i = 0; i < 1024; i++) randomInt(2 ** 32);
}
