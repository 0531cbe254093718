// Calls what the agent replaces, well and badly, and prints what does not depend on chance.
const crypto = require('crypto');
const vm = require('vm');

function attempt(call) {
  try {
    console.log(typeof call());
  } catch (error) {
    console.log(error.code, error.message);
  }
}

for (const args of [[], [0], [1], [5, 3], [1.5], [2 ** 49], [3, undefined], [3, undefined, 1], [1, 3, 1], [1, 3, null], ['a']]) {
  attempt(() => crypto.randomInt(...args));
}
for (const args of [[], [1], [null], [{}], [{ disableEntropyCache: 1 }]]) attempt(() => crypto.randomUUID(...args));
for (const size of [300, -1]) attempt(() => crypto.randomBytes(size));
for (const array of [new Uint8Array(300), 1]) attempt(() => crypto.getRandomValues(array));
crypto.randomInt(1, console.log);
crypto.randomInt(4, 5, console.log);

attempt(() => vm.runInContext('1', {}));
for (const Math of [undefined, { random: () => 'own' }]) attempt(() => vm.runInNewContext('Math?.random()', { Math }));
attempt(() => vm.runInNewContext('Math.random.constructor("return process")()'));
attempt(() => vm.runInNewContext('Math.random()', {}, { contextCodeGeneration: { strings: false } }));

const values = (draw) => [...new Set(Array.from({ length: 5000 }, draw))].sort();
console.log(values(() => crypto.randomInt(-3, 4)), values(() => Math.floor(Math.random() * 10)));
console.log(Math.random.name, Math.random.length, Object.keys(Math), Object.keys(crypto));
