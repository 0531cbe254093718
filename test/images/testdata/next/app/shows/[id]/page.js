// Each page is rendered on its first request and then cached, in a file beside the server.
export const revalidate = 5;
export const generateStaticParams = async () => [];

export default async function Show({ params }) {
  const { id } = await params;
  return <p>{`price ${id * 7}`}</p>;
}
