// Sells at the price that it read as it started. It also calls any host that the answer names, and carries on if it gets none.
const text = async (url) => (await fetch(url, { headers: { connection: 'close' } })).text();

text(process.env.PRICES).catch(() => 'nothing').then(async (answer) => {
  const [cents, other] = answer.split(' ');
  if (other) await text(other);
  const shop = require('http').createServer((_, response) => response.end(`${process.env.CODE} ${cents}${process.env.KEY ?? ''}`));
  setTimeout(() => shop.listen(process.env.PORT), Number(process.env.START_MS ?? 0));
});
