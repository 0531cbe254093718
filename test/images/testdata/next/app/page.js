export default function Home() {
  return <h1>Shows</h1>;
}
